# 1802: The wake of an image

## Targets

A wake on a published base should be within 10% of the same app as a directory, and one whose private runtime is on disk within 15 ms of that.

## The prototype

Wakes through the router, with one merged tree and the same Node build. Medians in ms of 25 samples, or 9 from disk, on a loaded machine:

| The image's runtime is | Image | Directory, `/usr` cached |
| --- | --- | --- |
| Cached | 22.2 | 22.0 |
| Cached, with new directory inodes | 29.3 | 19.5 |
| Not shared, backing files cached | 37.0 | 18.4 |
| On disk | 58.2 | 20.1 |

The second row is why all services share the directory inodes of a base, and why those are exempt from the eviction of nodes.
A view of the base for each service would have made the lookup throttle simpler.

## The product

`cirrus dev` ran on 8 of 32 cores, with an idle timeout of 200 ms. Each app is a minimal HTTP server with a counter, deployed as a directory, and as that directory on an image before and after `cirrus base add`.
A client woke the services in turn once a second, in rotating order, timed each request on an open connection, and checked that the counter had advanced by one. For "on disk", it
dropped the cached pages of the app's mapped files and of all backing files before each round. These figures precede the move of `/etc/hosts` into the overlay.

| Median in ms | Load average | Directory | Base | Private |
| --- | --- | --- | --- | --- |
| Node 20, 40 samples | 29 | 12.7 | 14.9 | 15.3 |
| Python 3.11, 40 samples | 35 | 7.5 | 9.2 | 9.9 |
| Python 3.11, 40 samples | 29 | 9.2 | 12.3 | 13.4 |
| Node 20 on disk, 15 samples | 23 | 9.0 | | 53.7 |
| Python 3.11 on disk, 15 samples | 23 | 7.1 | | 20.3 |

**Both targets are missed**, except by Python from disk. A base costs 2 to 3 ms, or 17% to 34%. Node from disk costs 45 ms.

A first comparison gave 10.1 and 15.2 ms for Node, but the image had Debian's Node 18, with its many shared libraries, and the host Node 20. The table uses the host's executable in both.
The directory took 14.4 ms without the wrapper that turns off V8's memory reducer, which images lack. At that noise, the wrapper may explain most of Node's gap or none.

## Where the time goes

In a profile of the sandbox's processes over 16 wakes of Python, `madvise` had 14% of the samples on a base and 6% for a directory. It maps the pages of files in advance.
A guess is that ext4 has large folios here and FUSE has single pages. Lookups in the new overlay had 2%, and readahead 1%. No single step explains the gap.

## Not tried

- Storing the file pages that a wake uses in its working set, which is one sequential read.
- The wrapper of `node` for an image whose `env` has `-S`.
