# Rust extensions, and CPU time in /proc

## Rust extensions

`rand::thread_rng` in an extension of Node or Python is seeded once, and nothing reseeded or detected it.

| Option | Verdict |
| --- | --- |
| Look for generator crates in panic messages | Next.js's SWC names `rand` 0.8 and 0.10, so it needs an exception anyway. A generator that cannot panic leaves no name |
| Search memory for the state | fastrand's is one word |
| Boot for any library that contains `/rustc/` | My first version. It missed libraries from Debian's compiler, whose paths start with `/usr/src/rustc-1.63.0` |
| **Boot for any library that contains `library/core/src/`, except a list** | Chosen. The string survives stripping |

The list has SWC and the seven Rust extensions in a conda-forge environment with FastAPI, orjson, cryptography, bcrypt, rpds and watchfiles.
None of the seven names `rand`, `fastrand` or `nanorand`; I did not read their sources. Their hash seeds are equal in clones, as after a fork.

## /proc/PID/stat

Its CPU time still restarts at zero, since Linux cannot set it. None of these was built:

| Option | Cost |
| --- | --- |
| Intercept `openat` | seccomp cannot filter by path, so every open would go through the guard |
| Mount a FUSE file over each `stat` | Mounts for each process and thread in every wake |
| Boot apps that read the file | Node's `process.memoryUsage` reads it. They could not be suspended either |
