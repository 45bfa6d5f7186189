# Why Cirrus has its own restore engine

## Problem

The target is a p99 of 10 ms from a client's request to the first byte from a dormant service. The
restore is the largest term, so its floor decides whether the target is possible at all.

## Options

These figures come from a throw-away prototype that preceded the project: milliseconds from start to
first HTTP response, median/p99, Linux 7.3 on an AMD EPYC VM, image in the page cache, no routing.

| App, heap MB | Plain exec | CRIU 4.3.1 | Prototype of this engine |
| --- | --- | --- | --- |
| Go 0 | 6.0/8.0 | 31/37 | 3.7/4.7 |
| Go 200 | 271/290 | 200/229 | 4.0/13 |
| Node 0 | 85/125 | 39/43 | 6.3/9.6 |
| Node 200 | 525/661 | 255/282 | 17.5/22 |
| Python 0 | 89/181 | 40/43 | 6.7/8.5 |
| Python 200 | 241/285 | 215/244 | 6.4/8.6 |
| Java 0 | 208/248 | 69/83 | 10.3/13 |
| Java 200 | 372/462 | 263/303 | 13.6/24 |

- **Exec on every wake** runs the boot code again and costs what the app makes it cost.
- **A frozen process** wakes fastest, but keeps its memory: 194,000 idle services at even 20 MB are 3.9 TB.
- **CRIU** has a floor of 31 ms, three times the whole budget, and copies memory at about 1 ms per MB.
  It is also a dependency outside Go that must match the kernel: Debian's 3.17.1 failed on
  `[vvar_vclock]`, and 4.3.1 rejected Go's default MPTCP listener.
- **A microVM** needs `/dev/kvm`, which a developer's machine or CI often lacks. The `driver` interface leaves room for one.
- **An own engine** does all interpretation at deploy time. It compiles the image into a list of system
  calls that a small stub runs in a sandbox made in advance.

Within the own engine, three ways to bring memory back were tried in the prototype:

| Method | Result |
| --- | --- |
| Eager copy | Correct by construction; 158–213 ms at 200 MB |
| userfaultfd | About 100 µs per fault, and refused without root |
| `MAP_PRIVATE` of the image | Time follows the number of mappings, not their size; clones share clean pages |

## Decision

An own engine with mapped memory. It is the only option whose floor is below the target for every heap size.

## Cost

- Every kind of kernel state that an app holds needs code, and what has none must fail the deploy by name.
- A private file mapping is not anonymous memory. In the prototype `MADV_DONTNEED` brought image bytes
  back, so Go's `make` returned garbage, and a growing `mremap` crashed Python. The memory guard exists
  for this, and eager copy stays as the reference that it is tested against.
- Clones share the state of user-space random generators.
