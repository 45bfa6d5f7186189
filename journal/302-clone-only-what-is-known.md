# 302: Clone only what is known to be safe

Reseeding ran every finder on every process, and finding nothing counted as success. Bun and Deno therefore repeated UUIDs. Now
each process must be recognized by a finder that also found its generators, or be a shell or similar wrapper. The rest is a hazard,
which selects boot and which `--start-mode clone` overrides. Bun, Deno, Rust and Perl were seen to boot. The six real apps, Node 24,
Java 21, and Python 3.13 with OpenSSL 3.6 under gunicorn 25.3 were seen to clone.

## Explicit seeds

`random.seed(42)` must keep its results, and `random.seed(time.time())` must not repeat. Booting is right for both, so the
question is only how to tell that a generator was seeded.

| Option for Python | Verdict |
| --- | --- |
| Boot twice and compare states | It doubles each deploy, and the side effects of its boot |
| Wrap `random.seed` from `sitecustomize` | It adds code to the app, and `-I` or `-S` skips it |
| Run the Mersenne Twister backwards | Chosen |

Both the twist and `init_by_array` can be inverted. A short key repeats through the initial state, while the kernel's key has 624 words.
The search covers 40 million outputs; a generator that was used for longer is taken as unseeded. gunicorn calls
`random.seed(os.urandom(64))` in each worker, so a rule that any short key means boot would boot every Django app. That key
is recognized by its length and by not being text. Integers below 65,536 are taken as constants, and such apps clone. Since seeds can now be told
apart, the existing patch also covers unseeded `random.Random` objects, such as that of `tempfile`.

## Generators that the app created

`new Random()` in a static field, and `rand.NewSource(time.Now().UnixNano())`, gave the same values at each wake. Both now select boot, as does a seeded
SHA1PRNG. A JVM's heap is full of dead `Random` objects, so a conservative mark from static fields and threads decides. It does not
see an object that only a local variable refers to. Go's sources count even if they are garbage.

Not detected: Go's PCG, which is 16 arbitrary bytes, and an app's ChaCha8, which a stale copy of the runtime's state could imitate.
Native extensions are checked against a list of hazards and not against an allow list, which would boot most real apps.

The `cirrus` executable links `rs/xid`, so `cirrus dev --example` asks for clones explicitly.
