# 936: Leads and known issues of the proxy that led to no change of code

| Subject | Result |
| --- | --- |
| One slot of 19 was missing for 2.5 s after a replica's graceful restart | Not reproduced in 73 graceful restarts under 439,000 requests, with clients that filled caps of 1 to 32. By the code, a holder's slots count as used once it has not answered for 3 s, which a stall at the tester's load average of up to 660 allows. Freeing them earlier could exceed the cap |
| A busy Java client and `node drain` or `node remove` | [530](530-java-client-blocks-drain.md) covers both. With JDK 17 and four threads, the router's connections ended after 1.4 s and 0.7 s. A forced removal was not run |
| `RedactLeadingFragment` redacts unrelated output | True if a clone's first bytes equal the end of a secret. The host cannot tell them from the rest of a line that the boot had buffered, so the redaction stays, and the manual now describes it |
| `TestIdleConnectionsAreBoundedOverAllLoops` | Open. By its code, `2161006` also kept up to two connections on each loop. Ending reuse after one closed connection would also follow every panic of a Go handler. Not built |
| `TestH2CAppShutsDownAfterItAbandonsAnUpload` | Open. Sending GOAWAY only above a number of lingering connections would spare an app with little traffic. But `server.close` of every healthy Node app would then wait up to 5 s after an upload, beyond a short shutdown timeout. Not built |
| `TestWriterOfACloseDelimitedBodyIsToldFromAHelper` | Open. The writer and the helper cause the same events ([795](795-failed-job-with-threads.md), [796](796-sigterm-of-a-worker.md)), so no new attempt was made |
