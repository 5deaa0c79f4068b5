# An origin that is upgraded after it missed an `unpublish` keeps the files

**Found by** an independent model tester of access and shows.

**How it shows.** An origin is stopped, `unpublish` of 0.4.0 runs, and the origin starts as 0.5.0. Its copy is off sale, and `shows` names it, but it is not deleted as that command said.

**Cause.** An origin now deletes only [a copy that the unpublishing names](clocks-order-unseen-copy.md), and 0.4.0 names none.

**Why an origin cannot decide.** Take an origin that is cut off from the other nodes, and then stopped and upgraded. In one history the show is published there at 10:00, and unpublished elsewhere at 10:10. In the other it is unpublished at 10:10, and published there at 10:20 on a clock that reads 10:00.
Version 0.4.0 leaves the same stamp, serial, marks, rules and file times in both. The copy must go in the first and stay in the second, and to delete it cannot be undone.

**Fix.** The operator decides. The [catalogue](../catalogue-in-the-log.md) records the copy as kept off sale, and `shows` names it with both choices: `publish --keep` puts it on sale, and `unpublish` deletes it. A copy that 0.5.0 named by its stamp is deleted unasked.

**Test.** `UnseenCopyTest.oneThatAnEarlierVersionUnpublishedUnnamedIsKeptForTheOperator`, and `RepublishIT.aCopyThatMayBeOlderOrNewerThanItsUnpublishingAwaitsTheOperatorsChoice`.
