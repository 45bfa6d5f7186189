# 775: A secret that is not UTF-8 was retried for two minutes

The `reports` tester passed a Latin-1 value to `--secret`. The command retried for 120 s, and its error named no variable.

Protobuf cannot encode such a string, and the client took its own encoding error for a truncated response. Variables and secrets are now checked as they are parsed, with an error that names the key and not the value. The client retries no request that it cannot encode, which covers every other field.

Tests: `TestRequestThatCannotBeEncodedIsNotTransient`, `TestFlagsOverrideSecretsThatTheEnvironmentLacks`.

Cost: none.
