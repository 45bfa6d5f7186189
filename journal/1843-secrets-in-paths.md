# 1843: Secrets in the paths of requests

## Problem

A tester sent the secret `q7Zk+Vt3/9xLmP2aRw8sYb==` in a path as a URL library encodes it, and a read token saw it in
`leases` and `logs --requests`. Only the raw bytes were matched. The host's files had even those.

Reading that code showed a second leak. A path that was cut at 256 bytes lost exactly the end that began a secret. So a
token that can read the log, and send requests, could pad a path, end it with a guess, and learn a secret one byte at a time.

## Options

| Option | Result |
| --- | --- |
| Add the encoded forms as patterns | Each library escapes another set of bytes, in upper or lower case, so no list is complete |
| Decode with `net/url`, and show the result | One invalid escape fails the whole path, and `%2F` would look like `/` |
| Search each reading, and map its matches back | Chosen. It reads a path raw, and decoded once and twice, with `+` as itself and as a space. A path without `%` or `+` has one reading |

A cut path now loses as many decoded bytes as the longest secret has, and four more for an incomplete escape, whatever they are.
That reveals the length of the longest line of a secret, and costs a service with a very long one its paths above 256 bytes.

## On the host

A host has the secrets of its running instances. It redacts a line when it drains its queue, so a sampled request costs nothing, and
builds the matcher at the first line and not in the wake. A refusal that a router reports is redacted with the secrets of the service's running instances.
With none running it is stored as it came: reading a snapshot for each report would put a dormant service into memory.
The controller therefore still redacts every path, with the secrets of all retained revisions.
