# 550: An expired gRPC deadline counted as an instance failure

## How it showed

The `edge` tester's calls with short deadlines sometimes got `INTERNAL`, and five in a row stopped a healthy instance.

## Cause

grpc-go resets the stream with `CANCEL` when `grpc-timeout` expires. The host took every reset for a broken instance.

## Fix

A reset fails only its request, and counts neither as a failure nor as a silence. A `CANCEL` after the call's `grpc-timeout` becomes `deadline_exceeded`. The host's clock starts before the app's, so it has expired too.

## Test

`TestStreamResetByTheAppIsNoInstanceFailure`.

## Cost

An h2c instance that resets every stream is no longer replaced.
