# 177: The start of a command

## Problem

Every command took 45 ms. `GODEBUG=inittrace=1,gctrace=1` showed about 350 package initializers. etcd's took 1 to 6 ms each while allocating a few kilobytes. They register Prometheus collectors; each registration starts a goroutine and reads from it, and during initialization the main goroutine is locked to its thread, so each one switches threads. One garbage collection ran too.

## Options

Median of 30 runs of `cirrus version`, alternating, started through `env` (which adds about 2 ms and more noise):

| Setting | ms |
| --- | --- |
| Unchanged | 52 |
| `GOGC=off` | 46 |
| `GOMAXPROCS=1` | 41 |

Setting `GOMAXPROCS` during initialization was rejected: a package variable that reads it would keep the 1. Running client commands from an `init` function would skip etcd, but correctness would then depend on the order of initialization. A second executable would be fastest, at the cost of the single binary. Neither was built.

## Result

Package `startup` holds the collectors back until a node starts, and raises the first heap goal. A regular expression with `{0,255}`, whose package took 1.1 to 1.4 ms, became a length check. Together, in three alternating series of 30: 44.8, 44.6 and 46.3 ms became 27.2, 26.4 and 28.4 ms. `true` takes 2.5 ms. The largest remaining initializer takes 1.7 ms, and the next 0.7 ms.
