# 825: Python 2 did not load the app's `sitecustomize`

Found by the `recheck` tester with a deployed Python 2.7.

**Cause.** The preload shadows that module, and its annotations are a syntax error in Python 2.

**Fix.** It has type comments. Under Python 2 it only imports the app's module, and tracks nothing, as before.

**Test.** `TestPythonTrackerHasNoAnnotations`. The suite has no Python 2, so the import itself was checked only with the tester's script.

**Cost.** One version check at each start of Python, not measured. The preload can use no syntax that Python 2 lacks.
