# 481: Reuse for busy apps with a keep-alive of 5 s

Default Node and uvicorn servers get a connection for each request (270). I found no safe rule in the forwarder alone. All options are by argument; none was built.

| Rule | Why it fails |
| --- | --- |
| Reuse while the app is busy, or has never stalled | Its first stall of 5 s loses every request that was sent on a reused connection meanwhile |
| Stop reusing once a response is overdue | It bounds the loss to the requests of that interval, and does not remove it |
| Send the next request's first bytes early | Whether they cancel the timer differs between servers and versions |
| Resend after a reset | A reset does not prove that nothing was read: `SO_LINGER` with zero also causes one |

Two options outside the forwarder remain. The driver could raise the runtime's default timeout, after which today's rule applies; that changes the app.
Or the host could hold a duplicate of the app's socket, whose receive queue proves that no byte was read; that hides the app's `close` from the host.
