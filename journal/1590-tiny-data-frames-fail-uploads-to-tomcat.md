# 1590: Tiny DATA frames fail uploads to Tomcat

**Found by** the `tenants` tester. With Tomcat 10.1 under `--protocol h2c`, 21 of 400 uploads of 20 MB got 502, "the app closed the connection".

**Cause.** The host wrote a DATA frame for any positive window and any fragment from the router. Windows of 65,535 bytes leave fragments of 1 or 2 bytes,
and Tomcat answers consecutive ones with GOAWAY `ENHANCE_YOUR_CALM`. The host dropped that code.

**Fix.** A frame that would total under 256 bytes with its predecessor waits for up to 200 ms if it can be expected to grow:
a window limits it, or the body is unfinished and has a length or consists of large frames. The first timeout ends this for the request.
gRPC calls, and apps with an initial window under 256 bytes, never wait. The last frame carries END_STREAM if the end is known by then. The 502 names a GOAWAY's error code.

**Failed attempt.** At first, a body of unknown length waited only for windows. Of 200 such uploads over HTTP/2, 14 still failed. With `isBulkUpload`, none did.

**Twin.** The router can write tiny response frames in the same way. No client is known to reject them, so it is unchanged.

**Tests.** Without the fix, `TestH2CCoalescesTinyFragmentsOfASizedBody`, `TestH2CCoalescesTinyFragmentsOfABulkUploadOfUnknownLength`,
`TestH2CDelaysASecondTinyFrameUntilTheWindowGrows` and `TestH2CFailureNamesTheAppsGoAwayCode` fail. The other tests of `h2c_coalescing_test.go` guard against stalls.

**Cost.** A peer that waits for the delayed frame loses 200 ms, once per request. A body of known length that arrives in tiny pieces is delivered in batches.
Tiny frames still reach the app in gRPC calls, in streams of small messages and after the timeout. gRPC on Tomcat was not tested.

**A separate failure.** On a heavily loaded machine, curl reported `INTERNAL_ERROR` for 2 of 5,900 uploads with the fix and 1 of 6,800 without it, with Tomcat's protection off.
In the one case with a log, Tomcat reported "Timeout waiting to read data from client" in a request of 0.65 s. That suggests a spurious wake-up in Tomcat, which is unconfirmed.
