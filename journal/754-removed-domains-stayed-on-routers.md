# 754: Removed domains stayed on every router

**Found by** a tester who followed a lead from reading the code. Under a quota of one domain, 2,000 additions and removals left 423 KiB in a new router's table, even after the project's deletion.

**Cause.** A router learned of a removal only from a tombstone, so none was ever deleted.

**Fix.** A router's first update names all domains, and the router drops the others. It keeps no tombstones. The leader deletes a tombstone after one to two minutes, once the hosts of the domain's last service have confirmed the removal.

A controller of the previous release would crash on such a deletion, so the leader first asks every controller whether it supports it. Nothing expires while one is down.

**Tests.** `TestRouterDropsDomainWhoseTombstoneExpiredInItsAbsence`, `TestTombstoneOutlivesAnInterruptedPush`.

**Cost.** Each connection of a router's feed transfers all domain names. A router of the previous release that is disconnected for over a minute can keep a removed domain until its upgrade; hosts refuse its requests.
