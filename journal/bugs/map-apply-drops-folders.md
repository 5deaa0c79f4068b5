# `map apply` dropped an edit of only a folder or `listen`

**Found by** an independent model tester of the operator's tools.

**How it showed.** A new site's `viewer_listen` was corrected. The command said that the map was in force, and committed nothing.

**Cause.** It took an equal digest for a repeat, and the digest leaves those keys out.

**Fix.** It compares whole maps, and prints changes of those keys too.

**Not chosen.** To put them into the digest, since machines rightly differ in them.

**Test.** `MapApplyTest.anEditOfAFolderAloneIsCommitted`.
