# 620: A deploy killed instances that had the real network

**Found by** the `suspension` tester. A Redis consumer that finishes its job on SIGTERM lost two jobs at every deploy.

**Cause.** A build ran the app up to three times with its real secrets and network, and ended those instances with SIGKILL. Before that it closed their
connections (`IsolateEgress`) or discarded their uploads (`BlockUploads`). The same mistake was in four more places: the checkpoint of a clone killed its original,
even if it then found a hazard; trials with a warm-up path were killed; so was a boot that never became ready; and so was an instance whose after-restore hook failed.

**Fix.** An instance is either isolated from its start and may be killed, or has the real network and gets SIGTERM with its connections intact.

- Both mechanisms are deleted. Every checkpoint of a build leaves the app running, and puts back what it drained from socket pairs.
- The probe for status 503 goes to an isolated copy of the second boot. That boot is then untouched and can be suspended, so the third boot is gone.
- An app that cannot be saved is probed in an isolated boot, if its boot used no network. Otherwise it gets no probe, and the host's delay after a first 503 applies.
- An isolated copy's DNS queries get a dummy address, so a handler or timer that uses a name reaches its `connect`.

**Test.** `TestBuildStopsConnectedInstancesGracefullyAndSendsThemNoProbe`.

**Cost.** A deploy waits for each boot's shutdown, up to the shutdown timeout. An app that boots has one more checkpoint and one boot less.
The original of a clone now runs its SIGTERM handler, as each clone does.
