# A skipped node's copy could replace the log, and a clone's was merged unasked (fixed)

**Found by** the wider random histories of `LogRestoreFaultsTest`, in 2 of their first 700 seeds. It was not shown on real processes.

**How it showed.** The log went on without a node that had a lost branch. The first group was then replaced, and all nodes started. The new members took the skipped node's copy, and dropped the changes that had been confirmed since, other than denials. Nobody was asked.

**The causes.**
- The rule that a skipped copy is not the later one looked only at the members' logs, and new members have none.
- A copy counts as awaited if a rebuild skipped its node after the two had parted. That point was taken from the copy's last epoch alone. If the log did not know that one, any skip in its whole past counted, so a clone's folder was merged too.

**The fix.** While no member has a log, the followers' stand in. The point of parting is taken from both whole lists of epochs. Seed 4,725 then showed two branches that had each skipped a node of the other. New members now leave that tie to the operator.

**Cost.** Some parted copies that were merged by luck now ask for `lumen control rebuild`.

**Test.** `HandBackStoriesTest.aSkippedCopyOfAHigherGenerationDoesNotReplaceTheLogAtNewMembers` and `aFolderFromACloneIsNotWelcomeBecauseItsNodeWasOnceSkipped`, and `newMembersLeaveATieBetweenTwoBranchesToTheOperator`.
