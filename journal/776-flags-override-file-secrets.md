# 776: A flag could not override a secret of `cirrus.toml`

The `reports` tester had `secret = ["KEY"]` in the file, no such variable in the environment, and `--secret KEY=VALUE`. The deploy failed.

The file's secrets were resolved before the flags were applied. Their errors are now kept until after the flags, and count only for a secret that `--secret`, `--env` and `--unset-env` leave alone. The first version missed `--unset-env`, which the test showed.

Test: `TestFlagsOverrideSecretsThatTheEnvironmentLacks`.

Cost: none.
