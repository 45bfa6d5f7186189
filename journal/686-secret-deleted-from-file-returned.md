# 686: A secret that was deleted from `cirrus.toml` returned

**Found by** the `protocols` tester. After a deploy had removed the secret, `cirrus restart` or `cirrus update` gave it to the app again. The last release does not have the bug.

**Cause.** A deploy drops the earlier removals from its new spec, so that they do not count against the size limit. It did so after the configuration file had recorded this deploy's removals, and so dropped those too. The service's current secrets therefore kept the value. `--unset-env` is applied later and was not affected, and a further `cirrus deploy` hid the bug by removing the secret again.

**Fix.** The earlier removals are dropped before any new one is recorded.

**Test.** `TestSecretDeletedFromConfigFileStaysRemoved`.

**Cost.** None.
