# 612: A checkpoint of many descriptors took quadratic time

Found by the `core` tester. The checkpoint timed out, which killed the instance.

## Cause

All eventfds have one inode, and each was compared with every other through `kcmp`. So was the file of each epoll entry whose descriptor was closed.

## Fix

Both are binary searches in the order of `kcmp`, and an abort is checked at each step. A test with 6,000 eventfds took 10 s before and 0.6 s after, at a load average of 127.

Test: the case `many_descriptors` of `TestStateSurvivesRestore`, which checks the result and not the time.

## Cost

None.
