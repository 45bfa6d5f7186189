# What a deploy inherits

## Problem

A deploy copied everything from the revision with the most traffic. After a rotation and a rollback that was the old
secret, for good. A variable deleted from `cirrus.toml` was copied too.

## Secrets

| Option | Flaw, found by reasoning |
| --- | --- |
| Copy the newest revision's secrets | A `--no-traffic` preview's test credentials reach production |
| Copy those of the newest revision that has had traffic | r2 rotates without traffic, r3 is deployed, r2 is promoted: the next deploy loses the rotation |
| A rollback builds a new revision with current secrets | It cannot undo a mistyped secret, and needs a boot during an incident |
| A version for each name, merged when a revision gains traffic | Chosen |

A rollback stays exact, because the snapshot holds the old values, and its response names the secrets that differ.
Removals have versions too, so a revoked secret does not return. The map is a spec with revision 0: it is in backups,
is never pruned, and is in no host's feed. Plain variables follow the rollback, since a bad one is a usual reason for it.

## Keys of cirrus.toml

Making the file the whole truth would delete what `cirrus update --secret` has set. A spec therefore records which
values came from the file, and a deploy removes only those, as `kubectl apply` does. A flag takes a key over, so
moving a value from the file to a secret and then deleting the line keeps the secret. Settings had the same defect and follow the same rule.
A missing file counts as an empty one; otherwise deleting the last key and deleting the file would differ.

Stored revisions do not say where their values came from. Guessing "from the file" would delete live credentials, so they count as set by flags.
