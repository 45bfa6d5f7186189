# 764: A missing router was left out of a fenced host's slot count

**Found by** the `runbook` tester. After a restore, a router that had not moved filled a cap of 4 on a host that had. A pause of that host gave 8 streams.

**Cause.** The detector asked only registered routers for their open requests, and freed the rest.

**Fix.** It frees no slots early while a former router is unregistered. Such a router counts as restarted when it registers, and gets a record when it is removed, so the existing waits cover its earlier requests. Refusing its sessions would have stopped it from serving.

**Test.** `TestUnregisteredRouterBlocksTheSlotCount` covers the detector; its inputs from the store have no test.

**Cost.** Until 46 s after the last former router has moved or been removed, a failed host keeps its slots for 38 s instead of 9.
