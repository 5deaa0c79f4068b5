# A film with pulldown lost every sixth frame

**Found by** an independent model tester of the clients and connectors.

**How it showed.** 24 frames a second, which last three and two sixtieths by turns, gave a show of 20.

**Cause.** The usual interval was the mean of those within 30% of the median, which left out the short ones.

**Fix.** If that leaves out over three in ten, intervals from 0.6 to 1.6 times the median count. A dropped frame still does not.

**Test.** `WrongFilmsTest.pulldownLosesNoFrames`.
