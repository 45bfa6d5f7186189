# 178: Safe defaults for backups and custom domains

## Backups

A backup contained the authority's key, from which the key of every secret is derived, in plain text. It is now encrypted with `filippo.io/age`.

| Source of the key | Verdict |
| --- | --- |
| The admin token or the authority's key | Lost with the cluster that the backup must replace |
| A file created silently in the user's home | No new flag, but an operator who never saw it loses every backup with that machine |
| A passphrase | Weak in practice, and cron needs it in a file anyway |
| **A required `--key-file`, created on first use** | An old script fails at once with the flag's name |

The client encrypts, so it also works with an older controller and verifies the file by decrypting it. Encryption in the controller would not hide anything from an admin token, which can obtain the authority's key by joining a controller.

## Custom domains

Names under the cluster's domain and names of another project were already refused. But the first project to add any other name owned it. A tenant could block a name, or receive its traffic and an ACME certificate once its owner pointed it at the routers.

| Option | Verdict |
| --- | --- |
| A DNS TXT challenge | Self-service, but the controllers need public DNS, and it needs pending states and rechecks. Not built |
| Reservations, with other names first come, first served | Unsafe until the operator acts |
| **An admin grants domains to a project; the default is none** | One field and one check. An operator's portal can verify DNS and then make the grant |
