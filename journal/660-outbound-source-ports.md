# 660: One instance took all source ports of its host

Found by the `suspension` tester. An app that opened and closed 1,000 connections a second made `connect` fail with `ECONNREFUSED` for every project on the host, toward every server.

## Cause

`Dialer.DialTCP` with a zero local address calls `bind` first. A bound port is exclusive, also during `TIME_WAIT`.

## Fix

`DialContext` lets `connect` choose the port for each destination. That alone leaves the twin: projects that share a server, such as an object store, still share its ports. So `portQuota` gives a project three quarters of the range for each destination, and counts a port for 60 s after an active close. Beyond that, and at `EADDRNOTAVAIL`, the SYN is dropped, so that the app's kernel retries, and the log says why.

Test: `TestProjectWithShortConnectionsLeavesSourcePortsForOthers`.

## Cost

One timer for each actively closed connection. One project sustains about 350 such connections a second to one server (computed from the default range), where Linux allows 470. Kept connections are not counted.
