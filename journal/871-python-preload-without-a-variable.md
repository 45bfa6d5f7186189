# 871: The Python preload no longer sets `PYTHONPATH`

**Found by** the `sleepers` and `timers` testers; see [647](647-pythonpath-hid-a-default.md) and [852](852-pythonpath-still-hides-a-default.md). `${PYTHONPATH:-src}` kept the platform's value.

**Cause.** The preload was a `sitecustomize` in that variable.

**Fix.** Two files load it, each where 852 found the other lacking:

- The sandbox's copy of Debian's `/etc/python3.X/sitecustomize.py` has one more line.
- The boot from which a build makes the snapshot has one more overlay layer, with a `.pth` file in each `python3*/site-packages` of the artifact. No snapshot contains the file.

An interpreter that reads neither has no record of the tracker, and boots. The second boot after `No module named` is deleted, and so is the import of a shadowed `sitecustomize` with its support for Python 2 ([825](825-python-2-lost-its-sitecustomize.md)).

**Rejected.** `PYTHONUSERBASE` would redirect `pip install --user` to a read-only directory. A user site directory would put `.local` into every app's `$HOME`.

**Test.** `TestDefaultPythonPathAppliesToABootThatSucceeds`, `TestCommandThatGivesPythonPathADefaultDeploys` and `TestPythonPreloadBesideTheAppsSiteCustomize`.

**Cost.** Outside a virtual environment, the host's interpreter is cloned only if it is Debian's or a derivative's and the app has no `sitecustomize`. Other such apps boot and are suspended. A command that replaces `PYTHONPATH` is now cloned. Each build lists the artifact's directories, except `node_modules`.
