# `retire-tickets` dropped a key that an origin still signed with

**Found by** an independent model tester of the operator's procedures.

**How it showed.** One origin's machine had missed the new keys. After `retire-tickets`, its tickets were bad.

**Cause.** A key counted as idle by the dates in the operator's own folder.

**Fix.** Each origin says which key it signs with, and that one and all later ones are kept.

**Test.** `AccessTest.aKeyIsInUseWhileAnOriginThatMissedTheNextOneSignsWithIt`.
