# 828: Suspicions about admission and forwarding that led to no change

Each was tried once with `cirrus dev` and a Go app, on a loaded machine, unless the row names a test.

| Suspicion | Attempt | Result |
| --- | --- | --- |
| An app that never accepts gets mostly unknown delivery | `--deadline 5s`, 3 hosts, 40 requests/s for 45 s | Shown: 1,309 of 1,800 got 502 or 504, until each host had retired its own instances after 37 s. The other 491 got `restore_failed`. The answers are true: the bytes were in the app's socket, and it could accept between a sample and the kill |
| A slow app is retired as deadlocked | Responses of 20 s, clients that leave after 2 s | Shown, every 16 s, as `docs/using/sandbox.md` describes. Until its first response, nothing distinguishes it from a deadlock ([274](274-hung-instances.md)) |
| Long polls are refused beside a thread that never sleeps | 10 polls/s for 6 s, on 6 cores that other clusters shared | 54 were served by 6 spinning instances, and 6 got `no_capacity`. `docs/internals/load-control.md` lists this limit. Polls there look like requests that need the CPU |
| A request crosses a GOAWAY of an h2c app | 4,000 requests, every other one answered with GOAWAY; 2,000 with pauses around the app's idle timeout of 200 ms | None failed. A retry would break the promise of no replay, so such a request would still get 502 |
| A queued request times out while later ones succeed on another host | Cap 4, queue timeout 3 s, 150 requests through 2 routers to 3 hosts | None of the 4 refused requests was overtaken. One instance served all, so spreads and spill groups were not tried |
| A clone ends without SIGTERM | 1,500 wakes with an idle timeout of 10 ms, twice | Every instance with a grace period ended by SIGTERM |
| `TestRedeployRestoresLostAndCorruptCopies` times out | 25 runs | All passed |

The instance without requests that held a lock for 18 s matches [646](646-a-build-held-its-lock-for-a-search.md), whose fix that run lacked. Before it, a deploy's first boot kept its connection for 1.1 to 1.3 s on a core with 12 busy loops.
