# 759: A pause cut the streams of a router that was draining for its removal

**Found by** the `runbook` tester. A pause of 4 s reset a stream, which the previous release completed.

**Cause.** A router with a pending removal was removed as soon as it was suspect, after 2.5 s. Since removals revoke certificates, hosts then closed its sessions.

**Fix.** A router that has begun its shutdown is removed only when it has stopped, or has been silent for as long as it takes to declare a host dead. One that never received the request is still removed at once. That still cut streams in a longer partition; entry 763 closes the gap.

**Test.** `TestRouterThatDrainsForItsRemovalSurvivesAPause`.

**Cost.** The removal of a router that crashes during its drain takes about 38 s.
