# One viewer with many viewings stopped all reports

**Found by** an independent model tester of limits.

**How it showed.** A count of plays would have taken half an hour, and held its turn after its caller had gone.

**Cause.** A slice of viewers that was once narrowed never widened, and each site read all its lines for each page.

**Fix.** Plays split their query only where it does not fit, and for one viewer by time. A thin page doubles the next. `ViewerIndex` lets a site read only a slice's lines. The origin stops when its caller has gone.

**Cost.** 12 bytes of a site's memory for each line.

**Test.** `ViewingReportsTest.oneBusyViewerAddsFewPages` and `aViewerWhoseLinesFitNoPageHasEachPlayCountedOnce`.
