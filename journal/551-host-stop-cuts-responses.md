# 551: A graceful host stop cut completed responses

## How it showed

The `edge` tester paused the router for 10 s during a host's SIGTERM. Two of four responses were reset.

## Cause

A lease ends when its last byte is in the session's output, and the host then waited only 5 s for its routers.

## Fix

After its last lease, the host pings each session that has carried a stream, and waits for the pong or the session's own failure detection.

## Test

`TestGracefulCloseWaitsForAPausedRouterAndRejectsItsLastRequest`, `TestQuiesceEndsWithTheSession`.

## Cost

A paused router delays a graceful stop by up to 21 s instead of 5 s.
