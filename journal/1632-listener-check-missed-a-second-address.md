# 1632: The listener check missed a name's second address

**Found by** the `renewals` tester, as a gap in [786](786-rejecting-firewall-looked-like-a-stopped-router.md). A router advertised `localhost` and listened on 127.0.0.1, and a firewall rejected the restored controller. A deploy was acknowledged while the router served the old revision.

**Cause.** The check took the IP address from the dial error, which names only the first one, here `::1`.

**Fix.** It resolves the name and compares every address. Comparing only the port was rejected: nodes on one machine can use the same port at different addresses, so a running router would hide a stopped one.

**Test.** `TestListenerOnAnotherAddressOfTheHostnameIsFound` fails if the resolved addresses are ignored.

**Cost.** One more name lookup for each refused announcement to a local node. While it fails, the node does not count as stopped.
