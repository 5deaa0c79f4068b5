# A site reports base layers whose files are gone

**Found by** a tester of the sites, on real processes.

**How it showed.** A cleaner deleted the cache's files and left its folders. 100 s later `publish --wait` said that the site held the base layer, and with the origin down nothing played.

**Cause.** The look of every 30 s noticed only a missing folder, and the mirror went by the ledger in memory.

**Fix.** That look also lists one show in turn, and any loss starts a survey of all. Before an edge tells `publish` that it holds a show, it lists that show's files.

**Test.** `BaseMirrorTest.soIsOneWhoseFilesWereDeletedFromTheirFolders`.
