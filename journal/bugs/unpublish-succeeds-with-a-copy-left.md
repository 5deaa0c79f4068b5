# `unpublish` exited with 0 while an origin said that it keeps a copy

**Found by** a model that followed a lead from reading the command.

**How it showed.** An origin came upon a copy only after the unpublishing was committed. It rightly kept that off sale, and said so. The status was 0, though the manual promises 3 if a copy may be left.

**Cause.** The command printed what origins had left to do, and judged only whether they had answered.

**Fix.** If a node has anything left, the command asks the catalogue whether the show now has a copy in doubt, which makes the status 3. The first fix matched the words of the origin's answer, so a change of wording would have undone it. A new field would not have covered origins of 0.6.0.

**Test.** `ServedCopyTest.anUnpublishingThatLeavesACopyInDoubtFails`.
