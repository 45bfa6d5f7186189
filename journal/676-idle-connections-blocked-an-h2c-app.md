# 676: Idle connections of departed clients blocked an h2c app

Found by the `ledger` tester, as a regression of [540](540-unread-body-swaps-responses.md). A Go server accepted 32 connections at a time, and the 37th client in sequence waited 30 s.

## Cause

Each client now leaves an idle connection behind. Only an HTTP/1 dial started the timer that evicts idle connections while a new one gets no input.

## Fix

An h2c dial starts it too. The app's first frame stops it.

## Left

A server that closes connections above its limit, instead of delaying them, needs a limit above the pool's 128. That was not run.

## Test

`TestIdleConnectionsOfOtherClientsDoNotBlockAnAppWithAConnectionLimit`, now in both protocols.

## Cost

One timer for each h2c dial.
