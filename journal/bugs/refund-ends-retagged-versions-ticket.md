# A refund ended the ticket of a version from a retagged file (fixed)

**Found by** an independent model tester of the changes to the shop, within half an hour of [that change](../versions-of-a-title.md). Two shows in H.264, of a file and of its retagged copy, shared one AV1 twin. A refund of the first ended the second's ticket.

**Cause.** Whether a twin is shared was counted among the named show's encodings. The twin is of both files, but each of the others only of one. Plays were given to versions by the same count.

**Fix.** Both are counted from the twin's side, among all shows of the title. It costs nothing.

**Test.** `VersionTest.alsoIfTheOtherIsOfARetaggedFile`.
