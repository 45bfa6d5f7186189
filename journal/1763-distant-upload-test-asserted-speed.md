# 1763: The test of a distant upload asserted a speed

`TestDistantUploadGetsALargeWindow` failed on a loaded machine. It required over 640 KiB in flight on a link with a
one-way delay of 50 ms, which is 13 MB/s through a link that the test emulates one packet at a time.

| CPU for the test | Upload of 20 MiB | Peak in flight, HTTP/1 and HTTP/2 |
| --- | --- | --- |
| Two cores | 1.7 s | 2,267 and 1,986 KiB |
| One core beside six busy loops, at nice 8 | 7.5 to 9 s; 4.4 to 6.9 s without a router | 1,075 and 820 KiB |
| The same at nice 11 | 16 to 17 s | 530 and 483 KiB, so it failed |

The product was right. Under the last load, the router offered TCP windows of 1.2 to 1.7 MB and a stream credit of 2.9 MB.

The test now applies the same threshold to those windows. It uses `h2c`, so that it can read the frames. With the budget
of large uploads set to zero, it fails in both protocols, with a TCP window of 327,680 and a credit of 196,609 bytes.

A review found that first replacement weaker than the old test: with a connection window of 256 KiB it passed, although
the upload took 9 s. It now also checks the connection's credit, and fails there with 196,609 bytes. It checks the TCP
window for HTTP/2 over TLS again too.
