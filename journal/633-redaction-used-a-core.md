# 633: A secret of many lines made redaction use a whole core

**Found by** the `deploys` tester, with 20,000 lines and 100 KB of output a second.

**Cause.** Every pattern was tried at every byte.

**Fix.** An Aho-Corasick automaton, shared by the instances with equal secrets. It is our own, because [632](632-output-cut-before-redaction.md) needs its state between chunks.

**Test.** `TestSecretWithManyLines`, `TestStreamAgreesWithANaiveSearchForAnyChunks`.

**Cost.** Memory in proportion to the secrets' size, while the service is awake.
