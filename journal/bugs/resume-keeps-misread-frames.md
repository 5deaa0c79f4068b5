# A resumed publish kept seconds that had been misread

**Found by** an independent model tester of films and their sale.

**How it showed.** One read failed early in a publish, which exited with 3 at the film's end. The same command on a sound disk kept the wrong seconds, and put them on sale.

**Cause.** A resumed publish kept every segment that matched its own index. The failed run dropped only its last.

**Fix.** Until a run is confirmed, each segment has a note with a digest of its pixels, sound and qualities. A resumed run had to decode the kept seconds anyway. It now compares them with the notes, and encodes again those that differ. `--join` overwrites such segments. The encoding's version rose, so no draft or part of 0.6.0 is taken up.

**Not chosen.** Dropping all of a run's work at a failure: a killed run would keep it, and one bad read would cost a day.

**Test.** `MisreadFilmsTest.aResumedPublishKeepsNoSecondThatWasMisread`.
