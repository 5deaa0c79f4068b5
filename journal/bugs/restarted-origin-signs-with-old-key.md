# A restarted origin went back to its old ticket key

**Found by** an independent model tester of the operator's tools.

**How it showed.** Long after a rotation, the keys were exported again and an origin restarted. It signed with the old key for the length of the delay.

**Cause.** It took the time at which the file last changed for the arrival of every key.

**Fix.** A key that has signed a ticket does not wait again. One that has signed none still does, which sends no sale back to an older key.

**Test.** `OriginRestartTest.aKeyThatHasSignedIsNotDelayedAgainThoughItsFileIsNew`.
