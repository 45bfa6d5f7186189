# 855: A server below an init and npm still got two SIGTERMs

Found by the `timers` tester, after [824](824-second-sigterm-below-a-group-signal.md): below a script that runs `dumb-init npm start`, 0 of 21 flushes finished.

| Cause | Fix |
| --- | --- |
| An init below another wrapper, or one that reads a signalfd, was stopped and forwarded its SIGCONT | No wrapper that blocks SIGCONT or waits in `sigtimedwait` is stopped, at any depth |
| `dumb-init` signals its group again when npm exits, and the server could be running by then | After a wrapper exits, those above it must be idle or gone before the next process is released |
| On two loaded cores, a Node wrapper that waited for the host to answer `madvise` counted as idle | A thread in a guarded call is not idle |

The second wait is skipped where a wrapper's exit could orphan a stopped group ([856](856-stopped-server-is-continued-by-others.md)). That condition has no test.

## Test

Three cases of `TestServerGetsOneSIGTERMUnderAnyWrapper` fail without the first two fixes. The third cause made its cases with a group signal fail under load, and has no deterministic test.

## Cost

Three samples, 10 ms apart, for each wrapper that exits below one that stays.
