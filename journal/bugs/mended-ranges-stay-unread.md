# A table of ranges stayed unread after `chmod`

**Found by** an independent model tester.

**How it showed.** The table arrived unreadable. The nodes went on warning after that was mended.

**Cause.** They noted its time and length as seen even when the read failed.

**Fix.** A failed read is repeated, and a change is told by the inode's change time, as for the cluster file.

**Test.** `TypedInputTest.aTableThatCouldNotBeReadIsReadAgainThoughItsTimeAndLengthStay`.
