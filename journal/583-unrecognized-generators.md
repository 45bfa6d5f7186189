# 583: Clones repeated generators of Java, Python, C++ and Go that the reseeder missed

The `known` tester found five cases.

| Generator | Cause | Fix |
| --- | --- | --- |
| A Java `Random` in a local variable | Liveness ignored the stacks | The stacks are roots |
| Java's `RandomGenerator.getDefault()` | The search named two classes | It takes every subtype of the generator interfaces |
| Python's `random.seed(os.getpid())` | A seed below 65,536 counted as a constant | Any explicit seed selects `boot` |
| `std::mt19937_64` in a library | Only the 32-bit layout was known | Any unlisted native library under `/app` or `/tmp` selects `boot` |
| Go's `rand.NewChaCha8` after a `Read` | At one address in four it resembled a freed `runtime.m` | It is a hazard if the program links `Read` |

## Test

`TestOnlyKnownSafeAppsAreCloned`

## Cost

Apps with an unlisted native library or a constant Python seed boot.

## Still open

No search can recognize a generator in the app's own language that is seeded from a clock. Only restoring each image once would remove that case, and idle services would then boot.
`TestGeneratorInTheAppsOwnCodeRepeatsNoValue` shows it.
