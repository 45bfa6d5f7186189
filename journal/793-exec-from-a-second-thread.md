# 793: An `exec` from a second thread reset every close-delimited response

Found by the `ledger` tester, in 45 of 45 requests behind a launcher in Go. It was a regression of [544](544-worker-crash-looks-complete.md).

## Cause

The kernel reports the end of the old main thread as an exit, which the host took for that of the process.

## Fix

After a main thread ends with status 0, the process has ended only when no thread is left. That covers `pthread_exit` too.

Test: `TestProcessOutlivesItsMainThread`.

## Cost

A few reads of `/proc` for each successful exit.
