# A second reading of reseeding

Journal 100 patches the generators that its author knew. A second model tried more uses of the standard libraries, in eight
restores of one snapshot each, on Node 20, Python 3.11 and Java 17.

| Use | Result |
| --- | --- |
| Node: asynchronous `randomInt`, uncached `randomUUID`, Ed25519 keys, primes, `subtle.generateKey` | No repeat |
| Java: `getInstanceStrong`, `new SecureRandom()`, `generateSeed` of four algorithms, AES and EC keys | No repeat |
| Python: `SystemRandom`, `uuid1` | No repeat |
| These three and Go: first use in a warm-up request, or only after the restore | No repeat |
| Python: `select randomblob(16)` in `sqlite3` | **Equal in all eight**; fixed |
| Python: `tempfile` names | **Equal in all eight**; not fixed |

## SQLite

`hex(randomblob(16))` is a usual way to make an identifier, and SQLite seeds its ChaCha20 once. ChaCha20's constant alone would
also match an app's stream cipher, which a patch would corrupt. The finder therefore requires that the next 64 bytes are the
block of the stored counter: SQLite increments before it generates, and ciphers usually do so afterwards. No app with such a
cipher was tested. The RC4 state of older SQLite versions is not found.

## tempfile

The module has a private `random.Random`, which it replaces only when the pid changes. The lookup for `random._inst` needs a
dictionary entry with adjacent key and value, and this one is an instance attribute. Patching every `Random` would destroy seeds
that the app chose. The generator is not cryptographic, and each instance has its own file system, so the names collide only if
the app uses them elsewhere, for example as object keys.
