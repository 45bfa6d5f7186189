# 232: Nodes that outlive their controllers

## Problem

Routers renew the hosts' leases without any controller, by design. After a restore at a new address, nothing told them of it, so they served the old revision for as long as they ran,
while the restored controller acknowledged deploys through a newly joined host.

| Option | Verdict |
| --- | --- |
| Nodes stop after some time without controllers | Gives up serving through a controller outage |
| Restore the node records, and let the detector fence the hosts | Store revisions start again, so witnesses would ignore the suspicion |
| Document a restart of every node | A forgotten router gives wrong answers |
| **The backup lists the nodes; the controller announces itself, and changes no service until each router has moved or stopped** | Built |

A node that finds the new cluster ID reports the nodes that it knew before it exits, which covers those that joined after the backup. Refused connections for longer than an admission lease count as
stopped. Silence does not, since it may be a partition; it takes `cirrus node remove`.

My first design let a node move whenever its feed was down. Then testing a backup beside the live cluster would revert that cluster at its next controller outage. So a node
that hears its own controllers after an announcement refuses that cluster until it restarts.

A backup of `eb3fcdb` lists no nodes. One router that is restarted with `--controllers` supplies the list from its stored table.

## Mixed releases

A version header would not have been enough to separate releases: an old server ignores it and executes the call. The version is therefore a prefix of every RPC path, and the
header only lets the caller explain the 404.

The test of the first release's data uses an archive of 78 KB instead of a build of that commit, which a shallow clone lacks. Its certificates were signed again without an expiry.
