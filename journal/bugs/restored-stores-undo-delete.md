# Putting the stores' folders back undoes a delete that the sites still know

**Found by** an independent model tester of the operator's procedures.

**How it showed.** Copy all three stores' folders, delete a viewer, and put the copies back as the manual says. `status` was content, the export had the viewer's chunks, and its new uploads were saved.

**Cause.** Deletes flowed only from stores to sites. Only `traces restore` compared the two, and it needs a backup of traces.

**Open.** The attempt below is not in the product. It erases data, and was ready too late for the stores' fault tests and for a tester. Its author also fears that a site's folder from another cluster would erase viewers of the same names.

**Attempt.** A site already fetches the stores' lists. It now hands back whatever two stores of a group both lack, every ten seconds until they have it. A viewer's delete covers past and future, so repeating it can take nothing that was rightly saved. Sites keep no names, so the store saves the ban by its digest, and `BanSweep` walks over the viewers to find the name. The walk follows from the ban on the disk, not from the request, so it survives a crash and also runs in a group that only copied the ban.

A show's delete is not repeated. Restored stores save new chunks in the old generation, so it would erase those too. A store notes a question instead, which `status`, exports and restores report. It does so if it held the show at its start, on a disk last used before the delete.

**Rejected.** Stores could ask the sites at each start, but would fetch every site's whole list. If they waited for the answers they could erase a show safely, but one dead site would stop all saving. A question for every missing delete of a show would also be raised at stores that were rebuilt afterwards and hold only later chunks.

**A wrong guess.** We first took a disk with no noted time for a very old one. The test of rebuilt stores then raised the question, since they had stopped within their first second. Such a disk now raises none, and so neither does one of version 0.4.0.

**Limits.** The chunks are back until a site has spoken. Stores that restart before then no longer see that their disk is older than a show's delete. Stores that began empty hold nothing deleted, and until they restart they leave all this to `traces restore`, which reports what it erases.

**Cost.** A site keeps each distinct list of the stores in memory. A store that has such a ban reads one chunk for each viewer and show after each start, 32 a tick.

**Test.** `RestoredFoldersTest.aViewerStaysDeletedIfASiteKnowsOfIt` is expected to fail.
