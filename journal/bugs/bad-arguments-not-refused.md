# A null pose stops the player, and an empty trust file makes it connect for ever

**Found by** an independent model tester of the player library.

**How it showed.** `look(null)` returned, and the player then failed with `INTERNAL`. `trust` took a file with no certificate.

**Cause.** Neither was checked by the call that got it.

**Fix.** Every argument of `Viewing` and `HeadsetPlayer` is checked for null at the call, and `trust` needs a certificate.

**Cost.** None is known.

**Test.** `HeadsetCallsTest.aMissingPoseIsRefusedByTheCall` and `aFileWithNoCertificateIsRefused`.
