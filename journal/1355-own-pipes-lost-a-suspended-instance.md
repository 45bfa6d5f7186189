# 1355: An app's own pipes lost its suspended instance

**Found by** the `identities` tester, with a Go server that relays tunnels. Go pools a pipe of 1 MiB for each concurrent `io.Copy`.

**Cause.** The app had exceeded `fs.pipe-user-pages-soft`, so its latest pipes were small. The restore created pipes in the order of their descriptors. The small ones used up the quota, and the last large one could not grow.

**Fix.** The restore creates the largest pipes first. Leaving an empty pipe small was rejected: an app that relies on its capacity would block.

**Test.** The last part of `TestPipeLimitOfAnUnprivilegedHostLosesNoInstance`.

**Cost.** None.
