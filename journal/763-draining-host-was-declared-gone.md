# 763: A host that drained for its removal was declared gone

**Found by** the `runbook` tester. After `cirrus node remove` of a running host, a partition of the controller for 45 s gave 8 streams with a cap of 4, and then cut the first four.

**Cause.** A removal request counted as the operator's word that the host was gone, in place of the witnesses. It still did after the host had answered the request.

**Fix.** The first renewal after a request records that the node ran. Its removal then needs the usual evidence, or `cirrus node remove --force`. The same holds for routers. The phase alone would not do: a host can also be stopping because of an earlier SIGTERM.

At first any repetition of the command counted as the operator's word. The `recheck` tester doubled the cap again with a script that repeats it until it succeeds.

**Tests.** `TestOnlyAForcedRepetitionDeclaresADrainingNodeGone`, `TestHostThatDrainsForItsRemovalOutlastsAPartitionOfTheControllers`, `TestRouterThatDrainsForItsRemovalSurvivesAPause`.

**Cost.** One more write for each removal. A router that crashes during its drain needs `--force`.
