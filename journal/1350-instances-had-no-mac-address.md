# 1350: Instances had no MAC address

**Found by** the `applications` tester. Two instances returned about 150 duplicates among 1,000 values of npm's `uniqid`, also with `--start-mode boot`. The package joins the MAC address, the process ID and the time.

**Cause.** Every instance has the same process IDs, and its only interface, `lo`, had the zero address.

**Fix.** `lo` gets a random address for each sandbox, and a resume sets the earlier one. Node's preload records a read of `mac` during the boot, so that such an app boots. A call of `os.networkInterfaces` alone does not count, since servers use it to log their IP addresses.

The boot that may be cloned keeps the zero address. Code that falls back to a random value is then still detected; with an address, it would give all clones one prefix. My first version reset the address of that boot, but the kernel refuses zero.

**Left.** Only Node's reads are detected. Code that skips loopback interfaces sees no address. The deploy's first boot also serves requests if the app has an open connection and a probe path, so two such revisions can collide. These cases are a known issue.

**Test.** `TestEachInstanceKeepsItsOwnMACAddress`, `TestClonesShareNoMACAddressOfTheirBoot`, and two cases of `TestOnlyKnownSafeAppsAreCloned`.

**Cost.** One `ioctl` under the kernel's machine-wide routing lock for each new sandbox and each resume. On its own it took 0.08 ms at the median and 14 ms at the 99th percentile, at a load average of 350. A Node app that reads `mac` during its boot is no longer cloned.
