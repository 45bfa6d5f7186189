# 175: Failover for a client that has one URL

## Problem

A saved login with one URL, and `api_url` in `cluster.json`, failed while that controller was down. Even with several URLs, only a refused connection moved a call on. A paused, starting or isolated first controller failed every `status` and `services`.

## Options

| Option | Verdict |
| --- | --- |
| `cirrus login` asks once for the other URLs | Not built: the list is stale after controllers are replaced |
| **Every response lists the controllers, and the saved login keeps the list** | No extra call. Each controller stores its URL in a new table, which earlier builds ignore |
| The same cache for `CIRRUS_API_URL` | Not built: that variable is mostly used in CI, where no cache survives |
| Rewrite `api_url` when a controller exits | Not built: a script has already read the old value |
| **A TCP relay in `cirrus dev`** | Works for curl and the console too |

The client accepts only discovered `https` URLs. A controller that listens on loopback behind an SSH tunnel would otherwise send the token to whatever has that port on the user's machine.

## Two cases that the relay must handle

- The client's watchdog probes on a new connection, which the relay sends to a healthy controller, so a call on a paused one would hang. The relay therefore closes a controller's connections when it selects another. With the first controller paused, `cirrus update` took 3.1 s.
- If the relay only closed the connection when no controller runs, a deploy would be repeated for 2 minutes. It answers 502, and the deploy fails in 42 ms.

## Silent waits

A deploy without any host got `unavailable` after 15 s and was repeated for 2 minutes without a message. It now says what it waits for, and fails after 17 s with the cause. Every other retry prints its cause once.

Testing that showed that `cirrus dev` never became ready again after `cirrus node remove`, and that the removed host logged only "403 Forbidden". Both are fixed.
