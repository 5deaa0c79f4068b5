# A film whose clock began after a day was refused as too long

**Found by** an independent model tester of the clients and connectors.

**How it showed.** An MKV or MP4 of 3 s, cut from a live stream at 25 hours, "lasts over 86400 s".

**Cause.** Those files state the time at which they end, and it was taken for their length.

**Fix.** The start is subtracted. So it is where two tracks of one channel are filled out, which would have added 25 hours of silence.

**Failed attempt.** That start was first the earliest packet's. A second tester showed that a timecode track begins at zero all the same, and the show got a silent tail.

**Test.** `WrongFilmsTest.aClockThatBeginsAfterADayMakesNoFilmTooLong`.
