# 1842: The event log

## Problem

An operator could not find out who had deployed a revision, or when a host had failed, without the log files of whichever
controller had led at the time.

## Options

| Option | Result |
| --- | --- |
| Each controller derives events from the store's changes, into a local file | No record has the token. A controller misses what happened while it was down, and each has other times |
| A write after each change | A crash between the two loses the event, and a retry repeats it. It doubles the store revisions, each of which reaches every node |
| A write in the change's transaction | Chosen. Exactly once, and no further revision |

Keys start with the time, so concurrent changes never conflict, as they would on a sequence number or a ring's head.
The leader trims the log once a minute. Services and nodes have separate bounds: at the design's 2 deploys/s, 100,000
events last 14 hours, and would otherwise displace last week's failure of a host.

Controllers have no state in the store, so the leader polls them. A controller writes these events only once the recorders
have confirmed the store, so that it adds no revision to one that was rolled back.

With 100,000 events, reading the last 200 took 1.2 ms, a search without a match 240 ms, and trimming 4,000 took 47 ms (one run).

## Alert rules

`promtool test rules` passed at first for a healthy cluster, but only because no rule could fire: with version 2.42,
a test needs its own `interval`. The test that every rule fires showed that. An end-to-end test also requires that a real cluster
exports each series that a rule names.
