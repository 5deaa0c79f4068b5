# `unpublish` exited with 0 while an origin said that it keeps a copy

**Found by** a model that followed a lead from reading the command.

**How it showed.** An origin came upon a copy only after the unpublishing was committed. It rightly kept that off sale, and said so. The status was 0, though the manual promises 3 if a copy may be left.

**Cause.** The command printed what origins had left to do, and judged only whether they had answered.

**Fix.** That answer makes the status 3. Origins of 0.6.0 use the same words.

**Test.** `ServedCopyTest.anUnpublishingThatLeavesACopyInDoubtFails`.
