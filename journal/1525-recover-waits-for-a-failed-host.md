# 1525: After `cirrus recover`, services wait until a failed host is dead

**Found by** reading, and reproduced with three hosts and one router. With one host down, all six services answered 503 for 38 s. With none down, they answered after 1 s. Release 2161006 also takes 38 s.

**Cause.** Every node restarts to move to the recovered cluster. A restarted router cannot report its predecessor's requests on the failed host, so the homes charge that replica all slots until it is dead. The host was fenced after about 9 s. This is the documented limit for a router's restart.

**No change to the code.** Admitting earlier could exceed a cap. `cirrus node remove --force` right after the recovery did not shorten the wait. The manual now states the wait, and when `--force` is needed.
