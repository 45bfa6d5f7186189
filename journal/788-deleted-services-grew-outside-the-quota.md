# 788: Deleted services grew outside every quota (bounded, not freed)

**Found by** a review of the code. A deleted service leaves a tombstone, its idempotency keys and a usage record, and no quota counted them.

**Fix.** A project with `--max-services` can create that many services plus 100,000. The count is that of its usage records, so it also covers one name that is created again and again.

**Still open.** Nothing frees a tombstone. An expiry as for domains (entry 754) was designed and not implemented, for three reasons:

- A reused idempotency key must be an error after the service's deletion, with no time limit.
- Hosts compare a service's cap versions, which would start again at 1. That needs a stored floor and a run in the simulator.
- A host that missed the tombstone would serve the service for good, unless every reconnection could drop services.

**Tests.** `TestServiceQuotaBoundsDeletedServices`. Expected to fail: `TestDeletedProjectLeavesNoServiceRecords`.

**Cost.** A project that reaches the bound needs a higher quota.
