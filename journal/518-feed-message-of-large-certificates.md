# 518: Large certificates made a feed message of 64 MB

Suspected in a reading of the code. A node takes a message that is slow to arrive for silence.

## Cause

Updates were split at 2,000 records, and a domain may carry 32 KiB.

## Fix

A message has at most 100 domains.

## Test

`TestDomainsWithLargeCertificatesAreSplitIntoSmallMessages`

## Cost

More messages in a router's first update.
