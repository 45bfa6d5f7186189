# 1725: Every idle app is suspended

**Problem.** [Entry 443](443-when-to-suspend.md) suspended a clone only if samples showed a costly first request or exit. Once the default stopped cloning, the alternative to a resume became a boot. With six real apps and a database, on a loaded machine, the median wake took 58 ms as a resume (216 samples) and 607 ms as a boot (24). A resume was no slower than a clone: 38 against 40 ms without a database.

**Decision.** The sampling is deleted, and an after-restore path no longer prevents a suspension. An explicit start mode still suspends nothing, as in the last release.

**A new risk.** A resume preserves a corrupt state: such an instance still answered 500, where a clone recovered. So an instance whose last response was 5xx gets SIGTERM. The cost is one boot after an error that was only an upstream's.

**Unchanged.** An abandoned long poll also prevents the suspension. The host cannot tell it from a handler that still works or hangs ([1080](1080-suspension-froze-an-abandoned-handler.md)), and SIGTERM is what a container would get.
