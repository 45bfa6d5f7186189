# 647: The platform's `PYTHONPATH` hid a start script's default

**Found by** the `sleepers` tester. `export PYTHONPATH="${PYTHONPATH:-src}"` no longer deployed.

**Cause.** The preload that records the use of entropy always set the variable.

**Fix.** A boot that fails with `No module named` is repeated without the preload, and the app then boots at each start. An app that imports such a module only for a request still needs `--env PYTHONPATH`.

**Test.** `TestCommandThatGivesPythonPathADefaultDeploys`.

**Cost.** A deploy that lacks a module boots twice before it fails.
