# A version that was published on a slow clock was never sold

**Found by.** An independent model tester of the shows.

**How it showed.** A corrected version was published from a machine that was ten minutes behind, with status 0. Tickets went on naming the first.

**Cause.** Versions were ordered by their publishers' wall clocks.

**Fix.** The date is now a serial: a publisher picks one after every version of the title in its storage or known to the nodes. The file's format is the same, so earlier origins agree.

**Cost.** A publish reads two small files of each stored show that may have its title. At first it failed if any show could not be read, which was [a regression](unreadable-show-blocks-publish.md).

**Test.** `RepairTest.aNewVersionIsDatedAfterOneFromAClockThatWasAhead` and `OwnFoldersIT.aVersionComesAfterOneThatOnlyAnotherOriginHasFromAFastClock`.
