# 824: A server got two SIGTERMs below a wrapper that signals its group

Found by the `recheck` tester, below `dumb-init npm start`, below a trap with `kill 0`, and rarely below `tini`.

| Cause | Fix |
| --- | --- |
| After a group signal, [680](680-tsx-killed-a-stopped-server.md) continued the server before the next wrapper had forwarded its own copy | A pending signal ends the wait only if it arrived during that wrapper's wait |
| `dumb-init` forwarded the host's SIGCONT, which continued every process at once | A topmost wrapper that waits in `sigtimedwait` is not stopped, and so needs no SIGCONT |
| A forwarded SIGCONT let the server consume its signal between two reads, and the host sent another | The host remembers a signal that it has seen pending |

Never stopping the topmost wrapper would be simpler, but a shell with job control would see its child stop before its own SIGTERM. That was not run.

## Left

An init below another wrapper is still stopped. If it signals a group that has a forwarding wrapper, the server gets both signals, as it can in a container.

## Test

Two cases of `TestServerGetsOneSIGTERMUnderAnyWrapper`. The third cause has no deterministic test.

## Cost

One more read of procfs in a shutdown. After a group signal, the server stays stopped while each further wrapper handles its own copy. That delay was not measured.
