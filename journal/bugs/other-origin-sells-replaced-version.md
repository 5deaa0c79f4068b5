# Just after a publish, another origin sold the replaced version

**Found by** an independent model tester of the core.

**How it showed.** Origins had folders of their own, and `publish --origin origin2` had exited with 0. For up to 2 s origin1 sold the title's earlier version, or answered 404 for a show that had returned.

**Cause.** An origin that lacks a show learned of it only in its next round of news.

**Fix.** `publish` reads the show's listing and date from the origins that have it, and sends them to the other origins that answered. An origin does not take that for an unpublishing.

**Cost.** Two more requests, and none if all origins have the show. An origin of an earlier version refuses the word, and it and one that did not answer still wait for the news.

**Test.** `OwnFoldersTest`.
