# 1500: Clones shared bytes from a random device, or a MAC address

Remainders of [695](695-values-of-ordinary-generators.md) and [1350](1350-instances-had-no-mac-address.md), from the known issues. A prefix that boot read from `/dev/urandom`, or that Python derived from the MAC address, was equal in all clones.

**Cause.** Only the runtimes' random functions were tracked.

**Fix.** These select `boot`:

| Runtime | Evidence |
| --- | --- |
| Node | The preload wraps the three `open` functions of `node:fs` |
| Go | The heap has the NUL-terminated copy of the path that the system call needed |

**Failed attempt.** The functions of `math/rand/v2` share their state with the runtime's maps, so I made it a hazard to link `runtimeSource.Uint64`. All four Go cases that draw only in requests then booted. The plain Go app of `bench/realapps` imports that package too. I removed it.

**Second failed attempt.** For CPython, an audit hook saw the device's path in an `open`, and `SIOCGIFHWADDR` in `fcntl.ioctl`. It broke threaded apps, and [1651](1651-audit-hook-broke-atomic-iteration.md) removed it.

**Rejected.** A wrapper of Python's `open` would cost less than an audit hook. But the standard library compares `os.open` by identity, and warnings would name the wrapper.

**Still open.** `math/rand/v2`; Python's devices and MAC addresses; devices and MAC addresses that Java or native code reads; Go's MAC addresses; and a path that Go's collector has overwritten. Nothing was built for these last three. The JDK opens both devices for an unused `SecureRandom`, so their paths prove nothing there.

**Test.** The cases with "device" in `TestOnlyKnownSafeAppsAreCloned`. `TestClonesShareNoMACAddressOfTheirBoot` and `TestGeneratorInTheAppsOwnCodeRepeatsNoValue` are marked as known bugs.

**Cost.** Such apps boot, also if they only open the device. The `devices` tester found that a Go app boots for `RANDFILE=/dev/urandom` too, because the variable ends with the same bytes. That stays: booting is safe, and skipping a match after `=` could miss a real copy that follows such a byte in the heap.
