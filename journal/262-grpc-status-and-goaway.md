# gRPC status and GOAWAY

gRPC clients map 429, 502, 503 and 504 to `UNAVAILABLE`, so grpc-go with a retry policy made 4 attempts of a call that crashed the app. It now makes 1.

| Choice | Reason |
| --- | --- |
| `UNAVAILABLE` for every undelivered refusal, the cap included | `RESOURCE_EXHAUSTED` describes the cap better, but existing policies already retry it as `UNAVAILABLE`, and that is safe |
| `INTERNAL` and a negative pushback for unknown delivery | The code alone does not stop a policy that lists `INTERNAL`; the test's policy does |
| Trailers after the head, in place of `RST_STREAM` | A reset cannot say `DEADLINE_EXCEEDED`. Both heads must be gRPC and the client must send `TE: trailers`, or END_STREAM could make a truncated body look complete |

GOAWAY first names the maximum stream ID, and names the real one after a PING's answer or 5 s. Protocol errors, a reset flood and the eviction
of an idle connection skip the first phase, because they must end the work or free the descriptor at once.
