# State belongs to an identity, not to a name

## Problem

A recreated project read the deleted project's logs. Reading every use of a project name or service key found more:

| State | What the successor got | Now keyed by |
| --- | --- | --- |
| Host logs, `FollowLogs` | The output, including that of failed deploys | Service ID |
| Usage | The totals; late reports revived deleted records | Service ID |
| Blobs and artifact records | Any artifact whose digest it knew, and the storage charge | Project ID |
| Shared snapshots | The predecessor's memory, given equal files | Project ID |
| Idempotency keys | An acknowledgement without a deploy | Project ID |
| Open streams | They held its slots and appeared in its leases | `first_revision` |
| A call in progress | The deleted project's token could write into it | Project ID; the token is checked again after the body |

## Options

1. Delete everything at deletion. Hosts that are down, and streams that outlive the service, write or keep state afterwards. Not built.
2. Filter logs by `first_revision`, since revision numbers are never reused. That was my first guess, and it is wrong:
   a failed deploy logs under the next number and commits nothing, so its output would pass the filter.
3. Use a store revision as the ID. A backup clears those fields, because they mean nothing in another store. Not built.
4. Random IDs. Chosen.

An absent ID stands for the name, so no stored file or record moves. A project ID has the syntax of a name, so the
blob store did not change. A host's artifact cache still uses the project name: it is addressed by content, and the
controller has verified that the project itself uploaded every blob.

Routing and sharding stay by name, and revision numbers continue across a delete, because connections are pinned by number.

## Idempotency after a delete

Within one project, an equal request with an equal key may be a late retry or a new deploy. The first must not
create the service again, and the second must not be acknowledged without effect. It gets an error that says so.

## Left as it is

A deleted service's log files stay on the hosts for their 7 days, where no call reads them. A service that was
recreated under the first release has no ID, and still shares its predecessor's log until that expires or rotates.
