# Reseeding by memory patches

## Problem

A restore keeps memory and pids, so every instance continues the same random streams. With reseeding off, the test in
`internal/reseed` shows these repeating in eight restores of one snapshot:

| Runtime | Repeats |
| --- | --- |
| Node | Everything: `randomBytes`, `randomUUID`, `randomInt`, ECDH keys, the TLS client random, `Math.random` |
| Python | `random`, `ssl.RAND_bytes`, the TLS client random |
| Java | DRBG and SHA1PRNG, even new instances; `UUID` if the host's clock is behind; `Math.random`, `ThreadLocalRandom` |
| Go | `math/rand/v2`. `crypto/rand` is safe, because the engine zeroes wipe-on-fork memory |

The prototype had found Java's default `SecureRandom` safe. That was luck: NativePRNG buffers kernel bytes and keeps them
while `now - lastRead < 100` ms, which is also true for a negative difference. The test postdates `lastRead` to show it.

## Options

Only the last was built. The others were rejected by reading the runtimes' sources, and have no measurements.

| Option | Why not |
| --- | --- |
| Restore under a new pid | Reseeds only OpenSSL, and breaks trees that remember their children |
| Never restore a state twice | Needs a boot or a checkpoint for each wake; concurrent instances need different images |
| Preload scripts and a signal after the restore | The host must wait for every process, and timers can run first. `"start": "NODE_OPTIONS=... node server.js"` silently drops the preload. Go has none, and a Java agent needs class files |
| Find the state by symbols | Go binaries are often stripped, and symbols do not locate heap objects |
| **Find the state by content at the checkpoint, and patch it in the restore program** | Depends on private layouts |

A patch is one `getrandom` call or one store in the stub, before any thread resumes. It needs no round trip, and the
driver's mechanism for preloads and post-restore actions, built in advance for this purpose, was deleted.

## How each state is found

| Generator | Recognized by | Patch |
| --- | --- | --- |
| OpenSSL DRBG | Its constant limits | `reseed_time = 0`. It is in the same run of fields as the limits; `fork_id` is not |
| Go, for each thread | The buffer equals ChaCha8 of the seed, inside an `m` with `m.g0.m == m` | Random buffer and seed |
| Python | The dictionary entry `"_inst"` whose value has type `Random` | Random state |
| `Math.random` | Three slots in a native context, which is an object whose map points back to it | Empty cache, random state |
| V8's generator for new contexts | Stepping xorshift from word 1 reaches word 2 | Random state |
| Buffers in JavaScript modules | Variable name, then ScopeInfo, then context | Read position at the end |
| Java | The structure tables that HotSpot exports for debuggers | Random seeds; empty buffer; overflowed DRBG counter; null SHA1PRNG state |

A scan also finds garbage. A Java object that a scan found is therefore patched in its own fields, and never through a
reference, which may by now point to a live string. Generators that the app created keep their state, as in a fork.

I expected layouts to be the weak point. The first version passed on Node 18, 20, 22 and 24, Python 3.9 to 3.14, and Java 21
and 25. Unknown Node and JVM layouts fail the deploy. Go, Python and OpenSSL have no such check, so a changed layout
there would be missed silently until someone runs the test against that version.

## What failed

- **Java 17** repeated `RandomGenerator.getDefault()`: its classes are not in the boot loader. All loaders are now read.
- **Node 26** was refused, which showed that the check works. From 75 variables on, a scope keeps its names in a hash table.
- **`uuid` 8 and `nanoid`** keep their own pools of kernel bytes. The lookup by variable name covers each with one table row.
  nanoid 6 needed a new row, and minifying defeats all of them.
- **A JVM stopped during a collection** has marked headers and references to future addresses. The checkpoint now lets the
  app run for 10 ms and stops it again. My first two tests for this passed without the fix. In one, the app slept between
  collections. In the other, the default collector was G1, and not the serial one that I had assumed. With the serial
  collector, 1 of 4 runs without the fix repeats SHA1PRNG, and 0 of 4 with it.
- **Unexplained:** I looked into collections because one deploy of a JVM that allocates without pause failed with
  `the app exited right after a restore`, at a load average near 300. I blamed a patch, but 144 more deploys of that
  app without the fix all succeeded, as did 72 with it. The cause is unknown.

## Cost

The cost on the wake path is below the noise. Medians of 120 alternated wakes, in milliseconds, without / with reseeding, on
a shared machine with a load average of 77 to 149 on 32 cores:

| App | Patches | Wake, run 1 | Wake, run 2 | Snapshot build, run 1 | Run 2 |
| --- | --- | --- | --- | --- | --- |
| Go | 21 | 7.36 / 7.45 | 6.70 / 6.45 | 158 / 167 | 146 / 158 |
| Node, with a worker | 25 | 43.7 / 44.1 | 41.8 / 41.6 | 708 / 840 | 874 / 1167 |
| Python, 2 processes | 8 | 7.76 / 7.91 | 7.14 / 7.40 | 499 / 565 | 454 / 553 |
| Java | 24 | 73.2 / 74.5 | 72.5 / 71.7 | 3591 / 3488 | 3664 / 3038 |

A third run is in [198](198-single-machine-figures.md#reseeding).

The deploy pays instead, with several passes over the written memory. In Node, the search used 290 ms of CPU, much
of it to step 69 candidates for V8's generator. Requiring a pointer to the candidate left 7, and 157 ms.
