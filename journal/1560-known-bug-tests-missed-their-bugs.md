# 1560: Two known issues had no test that showed them

**Found by** replacing `knownbug.ExpectIntermittent`, which only logs, in the tests that [1311](1311-known-bug-tests-only-logged.md) left, and by comparing the list of known issues with the callers of `knownbug`.

| Known issue | Fault of its test | Now |
| --- | --- | --- |
| `tsx` kills its server below an init | It showed the bug in 0 of 800 attempts. Its wrapper looked for the process state `T`, and since [856](856-stopped-server-is-continued-by-others.md) a paused server has `t` | The wrapper accepts both, and polls for 1 s instead of looking once after 15 ms. 30 of 30 runs showed the bug in their first attempt, 20 of them on two cores with 8 busy loops. Without the init, the server flushed in 5 of 5 |
| A router that reaches no host presents a removed certificate ([521](521-stale-certificate.md)) | The row named the test of the fixed case, in which hosts answer | `TestStaleRouterWithoutHostsPresentsNoRemovedCertificate` showed it in 10 of 10 runs |

Two other tests did show their bugs, and now fail without them:

- Three cases of `TestWorkerFinishesItsShutdown`, in the first attempt of 40 of 40 runs. Half ran on two cores with 6 busy loops.
- `TestH2CAppShutsDownAfterItAbandonsAnUpload`, in 15 of 15. Its bug is a behavior of Node 20, so other versions skip that assertion.

**Cost.** None in the product. A fix that shortens the pause below an init, but still waits for a busy wrapper, would not change the first test's result.
