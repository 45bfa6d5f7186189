# 544: A worker's crash in a close-delimited body looked like its end

## How it showed

It was among the developers' known bugs. A CGI script that dies, a worker forked after the request or the head, a worker with over 64 descriptors and a pool of 90 each gave status 200 and a last chunk.

## Cause

The host guessed one worker and held its pidfd. Otherwise it polled for zombies, and a reaped process counted as successful.

## Fix

Package `crashwatch` records exits as they happen.

- The guard's seccomp filter reports `exit_group` with a non-zero status. The process still has its descriptors, so the host sees exactly which connections it holds. This needs no privilege.
- The process connector reports deaths by a signal. Such a process counts unless an inspection, at its fork, its exec or the response's head, showed that it does not hold the connection. SIGTERM and SIGPIPE count only for a process that was seen to hold it after the head, since apps end helpers with those. Lost events count as a crash.
- For each such exit the host notes how many bytes the app had written. If more follow, a live process has continued the response, and its close counts.

The connector works only in the initial namespaces. A host in a container keeps a pidfd of every process that it comes across, and still waits for a forking server's worker before it sends the request. It can miss a process that a signal kills before any search has seen it.

## Other attempts and options

Ordering the exit event against the response's last byte by time was dropped before it was built. The kernel wakes the parent before it stamps the event, so a handler that runs a failing command and then answers would sometimes be reset.

The first version decoded `tcp_info` with `encoding/binary`, which skips Go's implicit padding, and got byte counts shifted by 16 bits. The second registered a sandbox before the event of its own fork had been read, and that event removed it again. The new test caught both.

## Test

`TestOnlyTheCrashOfItsWriterFailsACloseDelimitedBody`.

## Cost

A failing process waits for the host before it exits. Like the other guarded calls, that can be interrupted by a signal whose handler lacks `SA_RESTART`. Each host reads the machine's process events, and a wake reads three more `/proc` entries or so.
