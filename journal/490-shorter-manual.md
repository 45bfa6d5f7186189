# A shorter manual

`docs/` had 18,651 words, against an aim of 14,000 with two features still to come. It now has about 13,000. The count omits
table borders and list markers, which `wc -w` includes:

```sh
cat $(git ls-files docs) | tr -s ' \n' '\n' | grep -c '[[:alnum:]]'
```

## What went, and where it is

| Text | Now in |
| --- | --- |
| The table of commands, the quota table, router defaults | `--help` |
| The ranges of settings, except those that a user is likely to reach | The error message; checked for nine settings |
| The list of metrics (340 to 107 words) | The `HELP` lines of `/metrics`. The page keeps those to watch |
| The frame table, windows and loop packing (1,013 to 338) | Comments that `transport/session` and `transport/reactor` already had |
| Restore pacing, the proof of a refusal, polling a loading app | The package comments of `gate`, `escrow` and `driver/process` |
| Retry intervals, sample periods and most thresholds | Named constants |

Merging the three pages on sleep was rejected: most readers need only Start modes, and the other two are for look-up.
So was dropping the lists of unsaveable state and undetected generators, since a tenant cannot learn the latter from any error.
`docs/using` now defines the terms that it uses. Its links to other groups lead only to methods and to the exceptions for old disks.

## What running the manual found

The commands of the README ran as root and as `nobody`, and those of `docs/using` as root, each in a new network namespace.

**An app could not listen after it had connected to port 8080 of any server.** The relay's accepted socket has the destination's
address as its local one, so it occupies that port in the sandbox. Under `cirrus dev`, 8080 is the port of every other service.

| Before `listen`, the app | Before | With `SO_REUSEADDR` on the relay's listener |
| --- | --- | --- |
| Opens no connection, or closes it 0.5 s earlier | Deploys | Deploys |
| Keeps one open, or has just closed it (Python) | `EADDRINUSE` | Deploys |
| Awaits a `fetch` (Node) | `EADDRINUSE` | Deploys, is suspended and resumes |

The kernel needs the option on both sockets, so a server without it should still fail. That case was not run.

Left as they are:

- `cirrus dev --example` forces `start_mode = clone` on `hello`. The manual's first command deployed to that name, so the user's
  app inherited a mode that skips every safety check. The manual now uses `shop`, but the inheritance remains.
- An update that needs no boot still prints `booting the app and taking its snapshot`.
- `cirrus status` omits the `suspend` setting, and its default reason for a clone that is not suspended assumes `auto`.
