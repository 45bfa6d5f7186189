# Fast wakes without configured warm-up requests

## Problem

With default settings Node woke in 26 ms and Java in 90, against 3 and 5 in the engine's benchmark.
[130](130-against-the-baseline.md) blamed the missing warm-up requests. A default must not run the app's handlers
before the snapshot: every instance would inherit the counters and cached answers of a request that nobody sent.

Figures here are medians in milliseconds through the router, on a 32-vCPU VM at a load average of 40 to 150. Each variant
had its own cluster and one cached image, and the variants of a run alternated wake by wake, 30 to 50 times.
[152](152-wake-figures.md) has the result on an idle machine.

## Node

| Variant | Run 1 | Run 2 |
| --- | --- | --- |
| Default, before | 32.9 | 33.1 |
| `TZ=UTC` | 11.3 | |
| `/etc/localtime` and refused requests (**chosen**) | | 9.0 |
| 1 / 50 warm-up requests | 7.6 / 9.2 | |

I expected lazy compilation, and two thirds was the time zone. The sandbox had no `/etc/localtime`, and ICU then
searches `/usr/share/zoneinfo` when the first `Date` header is formatted. The fix is a link and not `TZ`, because
dotenv does not override a variable that is already set.

For the rest, `node:http` answers a request without `Host`, or with an unknown `Expect`, through its ordinary response
code and without a `request` event (checked on Node 18, 20 and 24). Another parser could deliver that request, so it is
sent only after bytes that are not HTTP have produced exactly Node's error response.

A preload script was not built. `NODE_OPTIONS` reaches every Node process that an instance ever starts, and is lost when a
start script sets it.

## Java

The JDK's server writes its own refusals without the date formatter, so the same method would miss the locale data.
An agent initializes that, the method handles for string concatenations of up to three operands, and a private
`HttpServer`. The parts were not measured separately.

| Variant, with the engine of [151](151-wake-timeline.md) | Wake |
| --- | --- |
| No agent (another run) | 91.3 |
| Agent (**chosen**) | 9.9 |
| 1 / 50 warm-up requests | 9.1 / 10.8 |
| Agent and `-XX:+UseSerialGC` | 9.8 |
| Agent and `-XX:ArchiveRelocationMode=0` | 10.1 |

- The agent waits until the app is ready. In `premain` it would fix `sun.net.httpserver.nodelay` and the default time
  zone before `main` could set them.
- It is an argument, so `sh -c "exec java ..."` gets none. In `JAVA_TOOL_OPTIONS` it would reach JVMs started after a wake,
  and one without `java.instrument` would fail. I first tested that case with `--limit-modules`, but the JVM adds the
  module itself; the test now uses `jlink`.
- Dynamic attach was not built: the JVM accepts only its own user, and leaves a thread and a socket in the image.
- It does nothing for Tomcat's or Spring's own classes. A class list learned from a trial could load those, but
  initializing them runs the app's code, and it needs a second boot.

Fifty warm-up requests are slower than one for both minimal servers. The restore itself grows, by 1 to 1.7 ms.

## The trial request

The first trial restore already sent `GET /` to record the working set, with the outbound network on. A handler that counts
visits in a database counted one for each deploy. That instance now loses its network before the request, and open
connections are reset. The cost is one destroyed sandbox slot for each build, and a working set from the handler's error
path if it needs a database. Requests that the user configured keep the network.

The driver's requests no longer say `Connection: close`, as routed ones do not. I also added the router's `Forwarded`
fields, and removed them: an app that redirects `X-Forwarded-Proto: http` would have skipped its after-restore hook.
