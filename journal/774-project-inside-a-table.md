# 774: `project` below `[env]` was ignored

The `deploys` tester appended `project = "staging"` to the documented `cirrus.toml`. TOML puts it into `[env]`, so the deploy replaced the default project's service.

The parser refused this mistake for every setting and for `command`, but not for `project`. It now does. `name` stays allowed there: without a top-level name the deploy fails or takes it from the command line.

Test: `TestProjectInsideTableIsRefused`.

Cost: a variable named `project` needs the form `env = ["project=..."]`.
