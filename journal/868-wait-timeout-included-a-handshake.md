# 868: A test needed a session handshake within 200 ms

`TestOverloadRefusalKeepsAPinnedConnectionOpen` got 503 for its first request in a full CI run on a busy machine.

It shortened the wait timeout to 200 ms to get a refusal quickly. That timeout also applied to the two requests that must succeed, and the first includes the handshake with the host.

The test now keeps the fixture's 30 s and gets its refusal from the overload flag. Its assertions are unchanged. `TestMostSpecificRejectionIsTheAnswer` had the same timeout, and now has 2 s.
