# A lease leaked by a TLS disconnect, and a deadline that fired early

## The leak

36 of 50 aborted TLS uploads kept their lease. The hand-written TLS 1.3 record layer looked like the cause, and was not: TLS 1.2, which
already used `crypto/tls`, leaked too. `processInput` scheduled another read only after it had delivered plaintext. When part of a record
and the FIN arrived in one edge-triggered event, nothing was delivered and the FIN was never read.

The test cuts four requests (sized, chunked, upgrade, HTTP/2) at every wire offset, handshake included, with FIN and with RST, in plain text,
TLS 1.2 and TLS 1.3. `TCP_CORK` puts the last bytes and the FIN in one segment. Before the fix all 16 TLS cases failed and the 8 plain ones passed.

| Record layer | KB per idle TLS WebSocket |
| --- | --- |
| Own (last in `eb3fcdb`) | 2.9, as documented then |
| `crypto/tls` (chosen) | 14.8 (`idle-streams.json --client-tls`, one run) |

12 KB times 40,000 streams is under 500 MB over all routers. That does not justify 390 lines of cryptography that took its keys from the key log.

## The deadline

A deadline had fired 33 ms early. The host counted it from `Loop.Now`, the start of the iteration, and a request that is read late in a long
iteration is newer than that. The test stalls the loop for 200 ms between two reads of a session: a deadline of 400 ms fired after 201 ms.
The host now reads the clock once per ACQUIRE. Reading it in every `StartTimer` would cost several reads per request, for timers that promise nothing.
The original 33 ms case was not available, so that this was its cause is an inference: no other early path was found.
