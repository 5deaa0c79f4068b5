# A description took the place of sound that began late

**Found by** an independent model tester of the clients and connectors.

**How it showed.** The concert's sound in a TS began at 32 s, and a description ran from the start. The show got the description.

**Cause.** Sound that the probe could not read was [a reason to refuse](fast-ts-loses-sound.md) only if there was no other.

**Fix.** It is one whenever it would have been chosen over the other.

**Test.** `BroadcastFilesTest.norDoesADescriptionTakeItsPlace`.
