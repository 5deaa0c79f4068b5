# An order to warm was followed only once

**Found by.** An independent model tester of the caches and warming.

**How it showed.** A warming that failed while the origins were away was never tried again. Nor was a show fetched again after its folder was emptied, or after one of two disks was swapped.

**Cause.** An order was an event. A finished job, even a failed one, stood for it, and after a restart so did any byte of the show.

**Fix.** Each pass judges an order by the whole segments on disk, and fetches those that are missing. The site looks at pinned shows' files every 30 s, and writes off a disk that has been silent for as long.

**Cost.** One read of each pinned extent's header every 30 s.

**Test.** `WarmIT.aStandingOrderBringsBackWhatARunningSiteLoses`, `anOrderThatHasFailedSaysWhyAndIsTriedAgain` and `DiskTierTest.aPinnedShowIsMissedOnADiskThatIsEmptiedOrHangs`.
