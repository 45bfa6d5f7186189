# 1580: A router's crash ended an upgraded connection with a clean EOF

Found by the `records` tester. An app answered `Upgrade: tcp` and wrote 30 lines. After SIGKILL of the router, the client read 5 lines and EOF, as at the app's own close.

## Cause

The router set a zero `SO_LINGER` for a close-delimited body, but not for a tunnel, so the kernel sent FIN for the dead process.

## Fix

`startTunnel` sets it too. A reset discards the kernel's send queue, so two cases keep the FIN:

- A WebSocket. Its missing close frame shows a truncation, and the router does not know when that frame has passed.
- A tunnel that the app has closed or half-closed. `linger.Closer` cleared the option only after the client's FIN if it expected input, which it does for a tunnel. It now clears it as soon as the kernel has all output, also for an HTTP/1.0 body.

`CONNECT` gets 501 and opens no tunnel.

## Test

`TestRouterCrashResetsOnlyAnUnfinishedTunnelWithoutCloseFrames`.

## Cost

Two system calls for such a tunnel, and one scan of each HTTP/1 request's field kinds. Neither was measured.
