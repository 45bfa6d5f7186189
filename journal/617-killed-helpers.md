# 617: A killed helper process was not restarted

A tester killed `cirrus-pager` and `cirrus-egress`. A later crash of the host could then leave unkillable processes, and a paused host kept its connections.

## Cause

Each was started once. The FUSE mount also ended with the pager's mount namespace, after which nothing could abort it.

## Fix

The host holds that namespace, and replaces either helper when a signal kills it.

Test: `TestKilledSentinelIsReplaced` and `TestKilledWatchdogIsReplaced`.

## Cost

Up to four more descriptors for each host.
