# 1270: A torn log line hid the next one

**Found by** reading the code, and reproduced in a unit test.

**Cause.** A power loss can leave a log file that ends in a partial line or in zeros. The first line after the restart was appended to it, and the reader dropped both as one corrupt line.

**Fix.** A flush starts with a line feed unless the file ends with one.

**Test.** `TestLineAfterATornOneIsKept`.

**Cost.** One read of one byte for each flush of a service, at most every 100 ms.
