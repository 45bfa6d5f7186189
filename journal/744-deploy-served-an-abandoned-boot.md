# 744: A deploy served the boot of an interrupted one

**Found by** the `deploys` tester. After Ctrl-C during a boot, the next `deploy` or `restart` booted nothing, and served the state of the abandoned boot.

**Cause.** The snapshot's scope was only the next revision number. A deploy that does not commit consumes no number, and its build stores the snapshot anyway.

**Fix.** The scope includes a hash of the idempotency key, or a random value without one. Repetitions of one request still share its build, so a client whose timeout is shorter than the boot still finishes.

**Test.** `TestOnlyRepeatedRequestReusesUncommittedBuild`.

**Cost.** 25 more bytes in each spec, before compression.
