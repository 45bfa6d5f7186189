# 080: A deploy without a pending-push marker

## Problem

A controller can die between the commit of a deploy and its push to the hosts. The starting design commits a pending-push marker, which any controller finishes and then deletes.

## Options

| Option | Transactions per deploy | Background work |
| --- | --- | --- |
| Marker, deleted after the push | 2, or 1 and a batch | A loop that looks for orphaned markers |
| Hosts acknowledge their feed position to the controller that they follow | 1 | Controllers must exchange those positions, since the deploying controller is usually not the followed one |
| **Direct push and no marker** | 1 | None |

Only the last was built. The marker would have had two jobs, and both were already done. The feed delivers every committed record whether or not anyone pushes it. And only a waiting client needs to know that the push has finished: it repeats its request, the idempotency key matches, and the new controller pushes the current record.

Idempotency keys are a list of the last 128 in one record for each service. A table with a 24-hour expiry would hold 86 million keys at 1,000 deploys a second and need a collector.

## The race that push and feed create

A pushed record runs ahead of the feed. Two orders were wrong in the first design on paper:

1. The host has pushed record 100. Its feed, at revision 20, drops the shard, and at 30 adds it again with record 5. The host now serves an old revision after the acknowledgement. So a shard is not dropped until the feed has passed its newest record (`TestLaggingFeedDoesNotUndoPush`).
2. The push arrives before the shard does. Answering at once would let the shard arrive later with the old record, so such a push waits for the feed (`TestPushOutsideScopeWaitsForFeed`).

Hosts do not persist service records. A restarted host needs a controller for its incarnation anyway, and so the push needs no fsync.

## Holders for each shard

The first contract (commit d643a23) listed spill hosts in each service's record. That made a spill conflict with a deploy, and gave the feed two scope rules. Listing them in the shard's record removed an RPC and one of the rules. The cost is that a spill host receives about 100 records that it does not need, and that deploys in the shard wait for it.

## Rollback

"The revision before the current one" is wrong after r1, a broken r2, a rollback and a broken r3: it selects r2. It also selects a preview that never served. The record therefore keeps a stack of revisions that served, and a rollback removes the revision that it abandons.

## What the tests found

- With SIGKILL at each step, the Go client gave up at the first one: Connect reported the connection reset as `canceled`, which the client did not retry.
- The checks can fail. Acknowledging without waiting for a host fails `TestAcknowledgementWaitsUntilSilentHostIsFenced`, and ignoring the key fails `TestAnotherControllerFinishesInterruptedDeploy`.

Speed is in [082](082-feed.md).
