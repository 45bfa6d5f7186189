# Slow HTTP/2 heads, and what tests of ACME renewal found

## An incomplete HTTP/2 head

net/http applies `ReadHeaderTimeout` only to the preface. A client that sent half a HEADERS frame, or
CONTINUATION frames without end, kept its connection for the idle timeout of 10 minutes.

| Option | Result |
| --- | --- |
| `Server.ReadTimeout` | Not built: it is a timer for each stream, which starts after the head and cuts long uploads |
| Pings (`SendPingTimeout`) | Not built: they cost traffic on every idle connection and cut silent streams in a short outage |
| A short idle timeout | Not built: it does not run while another stream is open |
| Follow frame boundaries under net/http | Chosen: `http2server/head_timeout.go` |

The scanner reads only frame headers. It sets a read deadline when a read ends inside a head, so a head
that arrives in one read costs no timer. It needs plain text, so net/http now sees TLS connections as h2c,
and no longer makes the optional check of TLS 1.2 cipher suites (RFC 9113, section 9.2.2).

Limits: the connection closes without GOAWAY, because net/http owns the output. A client that stops inside
a TLS record, or before a frame's type byte, has shown no head and counts as idle.

## ACME

The tests replace the issuer and run certmagic on the fake clock of `testing/synctest`, so 90 days take
0.1 s. Renewal worked, with one order for two routers. The back-off limited orders, but had two bugs:

| Observed | Cause | Fix |
| --- | --- | --- |
| The handshake whose order failed returned after 60 s, and held the cluster's lock meanwhile | certmagic waits for its own retry before it asks the event handler again | The failure event cancels the context |
| 10 handshakes after a failed renewal took the lock 9 times; in a cluster each is two store writes that any client can cause | The handler refuses only after the lock is taken | In a back-off the router serves a cached or stored certificate without certmagic's maintenance |
