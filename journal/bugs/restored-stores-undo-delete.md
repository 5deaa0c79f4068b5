# Putting the stores' folders back undoes a viewer's delete that the sites still know

**Found by** an independent model tester of the operator's procedures.

**How it showed.** Copy all three stores' folders, delete a viewer, and put the copies back as the manual says. `status` was content, the export had the viewer's chunks, and its new uploads were saved.

**Cause.** Deletes flowed only from stores to sites. Only `traces restore` compared the two, and it needs a backup of traces.

**Fix.** The list that a site fetches now has a receipt for each viewer's delete, sealed with the group's lineage (`BanReceipts`). The site keeps the receipts with the rest of the list, and hands back those that a store of that lineage lacks. A viewer's delete covers past and future, so repeating it in the group that once held it takes nothing that was rightly saved. Sites keep no names, so the store saves the ban by its digest, and `BanSweep` walks over the viewers to find the name.

**A failed attempt.** At first a site handed back every delete that the stores lacked. A site's folder from another cluster would then have erased viewers of the same names.

**Rejected.** Stores could ask the sites at each start and wait for the answers, but one dead site would then stop all saving.

**Limits.** The chunks are back until a site has spoken, and on the disks until the walk has reached them. Stores that began empty have a new lineage, and leave all this to `traces restore`. A cluster that was cloned from the stores' folders has the same lineage, so sites' folders must not move between the two: in a trial, a clone's site erased a viewer in the original. [A show's delete](restored-stores-undo-show-delete.md) is not repeated.

**Cost.** A site fetches the list from each group, where one fetch served for all, and a viewer's delete takes about 300 bytes in it instead of 130. A site keeps one receipt for each delete and group. A store that has a ban by digest reads one chunk for each viewer and show after each start, 32 a tick. A restore that brings such bans reads the stores twice.

**Tests.** `RestoredFoldersTest.aViewerStaysDeletedIfASiteKnowsOfIt` failed before the fix. That class, `BanReceiptsTest` and `FinalDeleteTest.aBanWithoutANameErasesItsViewerAndNoOther` also check that nobody else is erased.
