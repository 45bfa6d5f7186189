# 867: Two tests counted requests on one of two instances

`TestPostsAroundTheKeepAliveTimeoutEachSucceedOnce` counted 300 of 301 requests in a full CI run on a busy machine, although every response was correct.

The second host had started an instance 5 s into the test. A stall of 100 ms fails a request over, as designed, but the test read the counter of one instance only.

The test and `TestRequestDroppedOnAReusedConnectionRunsOnce`, which has the same assumption, now use one host. Their assertions are unchanged.
