# 932: A Java request that crossed a GOAWAY got 503

A lead of the `recheck` tester, from reading [530](530-java-client-blocks-drain.md).

## Cause

An idle connection of Java's `HttpClient` or undici got a GOAWAY with the maximum stream ID, which says that requests under way are still served. The router then refused them with `unavailable`, also after a mere idle timeout.

## Fix

These connections get one GOAWAY, with the last stream ID. By RFC 9113 a later request is then unprocessed, and a client may repeat it on a new connection. Serving it would run a request that JDK 17 has already reported as failed.

## Test

`TestJavaRequestThatCrossesAGoAwayIsReportedAsUnprocessed`, at the level of frames. The race was not run with a real client.

## Cost

A client that repeats nothing gets a transport error for that request, as at the close of any idle connection.
