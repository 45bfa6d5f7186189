# 1651: Python's audit hook broke atomic iteration

**Found by** the `devices` tester, as a regression of [1500](1500-clones-shared-bytes-from-a-random-device.md). In a threaded app, 68 to 78 of 100 runs of `set(map(id, sessions.values()))` raised `dictionary changed size during iteration`. The hook also doubled the time of `copy.deepcopy`.

**Cause.** The hook was written in Python, so each `id()` ran bytecode, where the interpreter can switch threads.

**Fix.** The hook is removed, without a replacement. An app could observe a wrapper of `open`, and a native hook would need `ctypes` or an extension in every Python process. Neither was built.

**Test.** `TestPythonPreloadKeepsNativeIterationAtomic`.

**Cost.** Clones of a Python app again share what its boot derives from `/dev/urandom` or the MAC address. `TestGeneratorInTheAppsOwnCodeRepeatsNoValue` and `TestClonesShareNoMACAddressOfTheirBoot` show these known bugs.
