# An ACME client's key was not taken

**Found by** an independent model tester who replayed faults reported to other players.

**How it showed.** A site went on with its old certificate when the new key was an `EC PRIVATE KEY`.

**Cause.** Only PKCS#8 was read.

**Fix.** Bouncy Castle converts SEC 1 and PKCS#1. A key with a passphrase is refused by name.

**Cost.** None.

**Test.** `PemTest`.
