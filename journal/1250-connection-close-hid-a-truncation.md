# 1250: The host's `Connection: close` hid a truncation

**Found by** the `applications` tester, as a regression of the first fix of [1122](1122-complete-response-looked-like-a-disconnect.md). Behind a Node gateway, Jetty failed after two of four rows. All 5 clients got a last chunk and no error.

**Cause.** The gateway passed the host's field on. Jetty then sent a close-delimited body, whose truncation Node could not see. Checking the app's runtime had said nothing about its backends.

**Fix.** The host no longer adds the field, and delays its own close instead.

**Test.** `TestHostAddsNoConnectionField`.

**Cost.** A handler gets 250 ms after its last byte instead of 5 s, and the delayed closes count against an app's connection limit.
