# 695: Clones shared a prefix that boot had drawn from an ordinary generator

A remainder of [588](588-libraries-that-draw-entropy-at-load.md), which the `connectors` and `stacks` testers found. With `worker_id = random.getrandbits(10)` at import, every clone had the same ID.

**Cause.** Only Node's ordinary generator counted as a use of entropy. 588 assumed that libraries of the other runtimes keep a standard generator, which the reseeder finds. An app keeps only the value.

**Fix.** A use before the snapshot selects `boot`.

| Runtime | Evidence |
| --- | --- |
| CPython | The first word of the module's generator is no longer the constant that seeding writes |
| Go | The global `Rand` of `math/rand`, which its first call allocates |
| HotSpot | Invocation counters of `Random.next`, or of `nextSeed` in `SplittableRandom` and `ThreadLocalRandom`. They outlive a generator that is garbage |

**Failed attempt.** The first version exempted any process that had loaded gunicorn's arbiter, which draws start delays. That missed `--preload`, and Django booted, because asgiref names attributes with `random.choice`. The preload now gives those modules a generator of their own.

**Rejected.** Wrapping Python's functions would name the caller. But `from random import random` would keep the slower wrapper for the life of the instance.

**Test.** The cases with "prefix" in `TestOnlyKnownSafeAppsAreCloned`. Five older cases drew a value during boot and expected a clone: two now draw none, one expects `boot`, and the two that test a patch force a clone. The life cycle fixture drew one in its readiness and warm-up requests, which the full suite showed; it now draws only for its report.

**Cost.** Such apps boot, also if they discard the value, as with jitter. So does every JVM with `-Xint`, which has no counters.

**Still open.** `math/rand/v2` shares its state with the runtime's maps, and `/dev/urandom` and the clock leave no trace. A Python generator of the app's own looks like that of `tempfile`. `TestGeneratorInTheAppsOwnCodeRepeatsNoValue` shows the kind.
