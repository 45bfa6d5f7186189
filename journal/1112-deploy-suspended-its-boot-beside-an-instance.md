# 1112: A deploy suspended its boot beside a running instance

**Found by** the `lineage` tester. An app loaded a counter during its boot and stored it at SIGTERM. After five increments and a deploy, the old instance stored 5 and exited. A request 15 s later got 1, from the deploy's suspended boot. The last release has the bug too.

**Cause.** `saveBuildEntry` considered only instances that were starting, and only if the boot had connections.

**Fix.** A deploy suspends no boot if an instance of the service has run or shut down on the home during the build, or a start notice has arrived. The count of starting instances is gone. The script then passed.

**Rejected.** Keeping the boot until the old instance ends would spare a busy service the next boot. But it could resume with outdated data until then, and its own SIGTERM could overwrite the old instance's flush.

**Test.** `TestDeploySuspendsNoBootBesideAnotherInstance`.

**Cost.** After the deploy of an awake app that boots, the first requests wait for a boot instead of a resume. The same holds if another host builds the service at the same time, because its notices look like those of an instance.
