# 852: The platform's `PYTHONPATH` still hides a default

**Found by** the `timers` tester. With `export PYTHONPATH="${PYTHONPATH:-src}"`, uvicorn did not deploy, and an app with an optional import answered with its development settings.

**Cause.** The retry of [647](647-pythonpath-hid-a-default.md) needs a boot that fails with `No module named`.

**Fixed later,** in [871](871-python-preload-without-a-variable.md). These alternatives were considered first:

| Alternative | Drawback |
| --- | --- |
| A `.pth` file or `usercustomize` outside `/app` | A virtual environment ignores both, so its app would no longer be cloned |
| `/etc/python3.X/sitecustomize.py` | Only the Python of Debian and its derivatives loads it, not one that an app brings |
| Search the command for the variable | It misses nested scripts |
| Boot without the variable first | Every Python deploy would boot twice |

**Test.** `TestDefaultPythonPathAppliesToABootThatSucceeds`, marked as a known bug until that fix.
