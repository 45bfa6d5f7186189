# 582: Clones repeated Bouncy Castle's SecureRandom and SQLite 3.39's random bytes

The `known` tester found both, in three of three wakes.

## Cause

The reseeder patched only the JDK's providers, and only the ChaCha20 state that SQLite has had since 3.40. Anything else counted as safe.

## Fix

A live instance of any unpatched `SecureRandomSpi` or Bouncy Castle DRBG selects `boot`. So does the initialized RC4 state of an earlier SQLite.

## Test

`TestOnlyKnownSafeAppsAreCloned`: `Java other provider`, `old SQLite` and `unused old SQLite`

## Cost

Such apps boot.
