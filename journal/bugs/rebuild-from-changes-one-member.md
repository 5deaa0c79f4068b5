# `control rebuild --from` says that the log works, and changes only one member

**Found by** an independent model tester of the control log.

**How it showed.** A log was founded anew with `--skip-silent` while the old one's followers were off. They came back, refused it, and asked for `rebuild --from`. That exited with 0, and they went on refusing.

**Cause.** The other two members dropped the first one's messages as another cluster's, and stayed a majority. The command took their answer to its read for success.

**Fix.** The first member tells the others to adopt its log, and answers only once all three follow a leader in the new generation.

**Test.** `LogRestoreStoriesTest.allMembersGiveUpALogThatWasFoundedByMistake`.
