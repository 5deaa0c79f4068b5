# Publishing a show again could destroy it

**Found by.** An independent model tester of the shows.

**How it showed.** A whole show lacked only its `recipe` file, as one that was copied out of a bucket does. It was published again, the command was killed near its end, and most of the show was gone.

**Cause.** Without the recipe the publisher made the show anew, and deleted the folder in place before it renamed the draft there. The repair of one segment did the same to the segment's folder.

**Fix.** A folder that is there is mended from the draft: only damaged segments are replaced, file by file, each by a rename. A show that is a link stays one.

**Other ways.** Two renames of whole folders were not built: between them an origin would say 404, and a crash would leave no show.

**Cost.** Such a publish reads the old copy once.

**Test.** `RepairTest.aShowWithoutItsRecipeKeepsEverySoundFileInPlace` and `aDamagedSegmentsFolderIsNeverAway`.
