# 852: The platform's `PYTHONPATH` still hides a default (open)

**Found by** the `timers` tester. With `export PYTHONPATH="${PYTHONPATH:-src}"`, uvicorn did not deploy, and an app with an optional import answered with its development settings.

**Cause.** The retry of [647](647-pythonpath-hid-a-default.md) needs a boot that fails with `No module named`.

**Not fixed.** These alternatives were considered, and none was built:

| Alternative | Drawback |
| --- | --- |
| A `.pth` file or `usercustomize` outside `/app` | A virtual environment ignores both, so its app would no longer be cloned |
| `/etc/python3.X/sitecustomize.py` | Only the Python of Debian and its derivatives loads it, not one that an app brings |
| Search the command for the variable | It misses nested scripts |
| Boot without the variable first | Every Python deploy would boot twice |

**Test.** `TestDefaultPythonPathAppliesToABootThatSucceeds`, marked as a known bug.
