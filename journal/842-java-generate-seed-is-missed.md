# 842: Clones repeated a value from Java's `generateSeed`

The `recheck` tester took a prefix of identifiers from `SecureRandom.generateSeed` or `getSeed` during boot. The app was cloned, and all instances returned the same identifiers.

## Cause

The check looked for the objects and classes that `nextBytes` creates. `generateSeed` creates none of them, with NativePRNG, DRBG or SHA1PRNG.

## Fix

DRBG and SHA1PRNG load `SeedGenerator`, which now counts as a use. NativePRNG changes no object, so the check reads whether `implGenerateSeed` has invocation counters, which HotSpot allocates at the first call. If the constructor of its class has none either, as with `-Xint`, the use is unknown and the app boots.

Counting every `SecureRandom` on the heap would also boot apps that use theirs only in requests.

## Test

The seed cases of `TestOnlyKnownSafeAppsAreCloned`, on Java 17. Single runs on Java 21 and 25, and on 17 with `-Xcomp`, `-XX:-TieredCompilation` and `-XX:TieredStopAtLevel=1`, booted after `getSeed` and cloned an app with an unused `SecureRandom`. Java 11 was not run.

## Cost

An app that runs with `-Xint` and has loaded NativePRNG boots.
