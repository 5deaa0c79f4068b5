# A film with pulldown lost every sixth frame

**Found by** an independent model tester of the clients and connectors.

**How it showed.** 24 frames a second, which last three and two sixtieths by turns, gave a show of 20.

**Cause.** The usual interval was the mean of those within 30% of the median, which left out the short ones.

**Fix.** If most frames last three and two by turns, intervals from 0.6 to 1.6 times the median count. A dropped frame still does not.

**Failed attempt.** The first fix looked only at the mix of intervals. A second tester's phone slowed from 30 to 20 in low light, and gave a show of 25.

**Test.** `WrongFilmsTest.pulldownLosesNoFrames` and `aCameraThatSlowsFrom30To20HasNoPulldown`.
