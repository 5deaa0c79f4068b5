# `retire-tickets` said "none" with no reason

**Found by** an independent model tester who followed the manual.

**How it showed.** It did so soon after a rotation, and before the first.

**Cause.** Reasons were given only for keys that had been idle for long enough.

**Fix.** It says that no key was replaced that long ago.

**Test.** `TypedInputTest.retiringNoKeyHasAReason`.
