# 749: Other code inherited forced cloning

**Found by** a review of the documented limits. After one `--start-mode clone`, other files with the same command were cloned too, and repeated their random numbers.

**Cause.** The mode was reset only if both the files and the command changed.

**Fix.** Either change resets it, with a progress message, unless the request sets the mode again.

**Test.** `TestAnotherAppDoesNotInheritForcedCloning`, which had asserted the inheritance.

**Cost.** A service that relies on forced cloning must set it at each deploy, or in `cirrus.toml`.
