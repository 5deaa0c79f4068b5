# Publishing a show again ended its viewings

**Found by.** An independent model tester of the shows.

**How it showed.** While a show with no `recipe` file was published again, origins said 404 for it, and its viewers were told that it was unknown.

**Cause.** The [same](repair-takes-show-away.md) delete before the rename.

**Fix.** No sound file is ever away.

**Test.** `RepairTest.aShowWithoutItsRecipeKeepsEverySoundFileInPlace`.
