# 751: A full store refused a change of traffic

**Found by** the `operator` tester, with a preview that had the first secret of its service.

**Cause.** The service's current secrets are stored as spec 0, which counted as a new revision. Likewise, the first quota of the default project counted as a new project.

**Fix.** Neither counts as growth.

**Test.** `TestFullStoreAcceptsCurrentSecretsAndDefaultProject`.

**Cost.** A full store can grow by one such record for each service.
