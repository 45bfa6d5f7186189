# 474: A slow restore must not cost an answer

An overlapped restore is aborted after 2 s ([072](072-host-share-of-a-wake.md)), and a second instance starts beside any other that takes as long. A stalled machine triggers both.

| Symptom | Cause | Change |
| --- | --- | --- |
| `restore_failed` right after one abort, in traffic with bodies of up to 500 KB | By reading: the lease made the router drop its copy of a large body. The history has no body sizes | An upload's final `LEASED` waits for the end of the restore. Its first bytes still wait in the app's socket |
| The same for any request, by reading | Two aborts in one pool start its back-off | One overlapped restore per snapshot |
| FastAPI was not suspended, and its log had two shutdowns | Probably a clone beside a slow resume. Only a service's last instance is suspended, and only if it has answered | No second instance starts beside a resume |

Rejected: no abort while the restore uses CPU time, because a starved one may use none. No abort at all, because only the retry can leave a stalled disk for another host.
