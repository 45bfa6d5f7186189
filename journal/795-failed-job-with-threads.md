# 795: A failed job with two threads reset every open response (partly open)

Found by the `ledger` tester: 461 of 461 of its own responses, and 9 of 10 streams of another client. It was mostly a regression of [544](544-worker-crash-looks-complete.md).

## Cause

Other threads could write after the host had counted the bytes, so no later byte cleared the failure.

## Fix

The guard stops those threads first. Afterward 0 of 856 of the job's responses and 1 of 10 streams were reset. That rest is a job which has inherited a connection and fails after its last byte, as a crashed writer would.

Test: the cases `fail_threaded_job` and `fail_threaded_writer` of `TestOnlyTheCrashOfItsWriterFailsACloseDelimitedBody`, and the known bug `TestWriterOfACloseDelimitedBodyIsToldFromAHelper`.

## Cost

The guard waits for the end of such a process.
