# 507: A project's RSA key stalled the router for all projects

The `edge` tester supplied a key of 26,624 bits. Each handshake took 20 s of CPU, and 1,000 ClientHellos stalled other projects' requests.

## Cause

Only the size of the PEM text was limited, and every handshake signed at once in its own goroutine.

## Fix

Controllers and routers accept RSA keys of 1,024 to 8,192 bits and no P-224. The router checks too, since such a key may already be stored. Signatures with supplied keys share half of the CPUs, and a project has only that many entries in their queue. A limit of 4,096 bits would have broken working domains.

## Test

`TestParseRefusesKeysThatAreTooCostlyOrCannotSign`, `TestFloodOfSignaturesIsBoundedAndSparesOtherProjects`

## Cost

A stored key above 8,192 bits stops working. The peak rate of handshakes with supplied keys is lower; it was not measured.
