# 616: An IPv6 flow label was visible to the next project

A tester saw it in `/proc/net/ip6_flowlabel` in 7 of 8 rounds.

## Cause

A label lingers after its socket, and successive instances reuse a network namespace.

## Fix

The seccomp filter refuses `IPV6_FLOWLABEL_MGR` with `ENOPROTOOPT`.

Test: `TestAppCannotLeaveAFlowLabelInItsNetworkNamespace`.

## Cost

Apps cannot set labels. Their IPv6 traffic never leaves the sandbox.
