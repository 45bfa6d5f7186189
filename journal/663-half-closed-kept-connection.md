# 663: The reply on a half-closed kept connection was truncated

Found by the `suspension` tester. 22 of 60 replies of 100 kB were cut at a resume, mostly with a clean end of stream.

## Cause

The restore repeats the app's `shutdown`. The relay forwarded it again, got `ENOTCONN` from a socket that had already received the peer's FIN, and reset both sides.

## Fix

The result of `CloseWrite` is ignored. It fails only for a socket that has ended, and the other direction reads whether that end was clean. No state about the half-close needs to be kept, as I had first planned.

Test: `TestResumeDeliversWhatPeersSentBeforeTheyClosed`.

## Cost

None.
