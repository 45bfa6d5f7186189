# An own HTTP/1 parser

## Problem

The router and the forwarder run on event loops. They need a parser that takes the bytes received so far, never blocks, and rejects every request on whose end two hops could disagree. The project prefers libraries, so an own parser needed a measured reason.

## Options

One browser request with 7 fields, three runs of 300 ms each, on a 32-core AMD EPYC VM shared with other work.

| Parser | ns per head | Allocations | Input |
| --- | --- | --- | --- |
| `net/http.ReadRequest` | 4,459 / 4,591 / 4,659 | 13 (1,314 B) | blocking reader |
| fasthttp 1.80.0 `RequestHeader.Read` | 713 / 713 / 782 | 0 | blocking reader |
| `internal/http1` | 690 / 693 / 946 | 0 | byte slice |

fasthttp is as fast. Speed is no reason for an own parser; strictness is. Of the 30 invalid heads in `head_test.go`, fasthttp's header parser accepted 9. Four of those decide framing: `Content-Length` with `Transfer-Encoding`, `Transfer-Encoding: identity`, a bare LF and a folded line. Rejecting them afterwards means scanning the raw head again, which is most of a parser. Neither library has a chunk decoder that can resume at any byte.

## Decision

An own parser whose result is slices into the caller's buffer. An incomplete head is parsed again only when a blank line may have arrived (`NeedsParse`), so a connection stores one integer of parser state, and a head sent byte by byte costs linear time. Responses may use bare LF, because the forwarder rewrites their lines and no earlier hop has read them.

HTTP/2 requests are printed as HTTP/1.1 and go through the same parser and rewriting, so there is one set of rules.

## Checks

The request parser and the chunk decoder are fuzzed against `net/http`. The response parser, the head rewriting and the PROXY header reader are fuzzed for consistency. Each fuzzer ran for 8 to 10 s (160,000 to 580,000 inputs where counted) and found nothing. That is a short run.
