# Orders to warm took the room in the order of the log

**Found by.** An independent model tester of the caches and warming.

**How it showed.** After a restart, the oldest of three cuts pushed out the one on sale. And of two orders with one `--at`, the show that was wanted in ten hours took the room of the one that was wanted in one.

**Cause.** The site went through the orders one by one, oldest first, and repeated an old `--replace` whose show had gone.

**Fix.** `WarmPlan` ranks all orders together, and a `--replace` displaces only what came before it. `warmed.json` notes the time of each show's order, so that the site's clock is not compared with the operator's.

**Other ways.** A `--replace` that is spent once it has been carried out fails at a new site, where the older orders are still unspent.

**Test.** `WarmIT.aRestartDoesNotRepeatAnOlderReplace`, `theShowThatIsWantedFirstGetsTheRoomAndTheOtherIsListedAsUnmet` and `WarmPlanTest`.
