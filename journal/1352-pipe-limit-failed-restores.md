# 1352: Another service's pipes failed restores on a host without root

**Found by** the `chronicle` tester. After one app had leaked pipes, a service with one unread byte in a pipe lost its suspended instance, and all its clones failed.

**Cause.** Without root, all instances count against one `fs.pipe-user-pages-soft`. Above it, a new pipe has two pages and cannot grow. The restore required the saved capacity for every pipe with data, and took `EPERM` for a permanent failure.

**Fix.** A pipe of the default capacity is resized only if its data needs more than two pages. A refused resize counts as a lack of capacity, which keeps the suspended instance for a later wake.

**Test.** `TestPipeLimitOfAnUnprivilegedHostLosesNoInstance`.

**Cost.** Above the limit, a restored pipe has two pages, like each new one. An app with an enlarged pipe, or more than 8 KiB in a pipe, cannot wake on that host until pipes are closed.
