# 377: Costly first requests that did not select suspension

The rule divides a clone's CPU time by its number of requests. It read that number up to 10 ms or more after the first response, so a client's next
requests were counted. In a log of the real mix, a FastAPI request of 136 ms with 40 ms of CPU time was divided by 4, and Java requests with 50 ms by 2 and 3.
None was suspended. Only requests that began before the first response count now. The gain in the mix was not measured.

The threshold stays at 30 ms. Elapsed time was rejected as the signal: a handler that waits for an API would be suspended for no gain. So the
10 to 20 ms of CPU time in most first requests of FastAPI and Django is still repeated at each wake.
