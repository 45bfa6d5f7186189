# 176: Listing and the console at 200,000 services

## Problem

`cirrus services` took 39 s for 165,000 services on 2,000 hosts. Each of its 165 pages scanned all names and called most hosts. The table was also written with one system call per cell.

## Options

| Option | Verdict |
| --- | --- |
| Cache the hosts' answers between pages | Not built: the state would no longer be live |
| Hosts report wakes to the controllers | Not built: it puts traffic on every wake |
| **Pages of 50,000** | Four rounds of calls for 200,000 services |

A host scans its instances once per requested key while it holds the gate's lock. Above 100 keys, the controller now asks for all instances.

Three controller processes with `GOMAXPROCS=4`, 203,000 services, 200 simulated hosts, on a machine with other work. The controllers are the same; the two clients alternate.

| Client | Seconds |
| --- | --- |
| Pages of 1,000, unbuffered | 14.3, 16.1, 15.8 |
| Pages of 50,000, buffered | 4.0, 3.7, 3.6 |

With 2,000 simulated hosts the new client took 5.2 s (one run). The page size alone gave 17.1 to 5.7 s (one run each, 50 real hosts, overloaded cores); there the unbuffered table cost 3.5 s of system time against 1.1 s for JSON. The controller's remaining profile is flat.

## The console

I expected it to be slow, and it was not. Chromium, three controllers, 50 real hosts, 200,000 services over 4 images, load average 75, from the event to the next frame:

| Action | Median | Slowest of 20 |
| --- | --- | --- |
| Search | 73 ms | 141 ms |
| Next page | 92 ms | 126 ms |
| Sign-in to the first page (once) | 165 ms | |

The screenshots and the code showed other defects. All nodes were one table, in which a failed host could not be found. The header overflowed on a phone, and Back lost the search. A filter for awake services was not built, since each refresh would call every host.
