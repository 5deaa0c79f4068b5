# A restore that lost nine revocations ended a later ticket (fixed)

**Found by** an independent model tester. A shop repeated a refund nine times after a backup, and sold a ticket. After the restore, the revocation in the backup ended it.

**The cause.** A ticket names the last nine revocations of its viewer, and had no other proof of what came before it.

**The fix.** It also names the epoch and index of its sale. If its list of ids is full, it names about 30 earlier epochs too, since the restored log may not know the last ones.

The wider histories then found the same mistake in a hand-back. A copy with nine lost revocations no longer knew that they followed the log's own, so they got a fresh id, which no ticket names. A hand-back now also lists the log's latest id if both copies share that entry.

**Cost.** Such a ticket is up to 900 characters longer. No ticket of bounded length can prove an unbounded history, so it still ends if the restore loses nine revocations of its viewer and all the epochs that it names.

**Test.** `LostTicketStoriesTest`, with 9, 12 and 100 lost revocations, and `HandBackStoriesTest.theLastOfManyThatComeBackSparesALostTicketThatNamesIt`.
