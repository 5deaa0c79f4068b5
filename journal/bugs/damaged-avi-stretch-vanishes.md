# A damaged stretch of an AVI vanished with no warning

**Found by** an independent model tester of the clients and connectors, as a lead.

**How it showed.** With a second of the file zeroed, 12 s gave a show of 11 s, and exit 0.

**Cause.** An AVI has no timestamps. ffmpeg reads straight on, passes over what it cannot parse, and counts the frames that it finds. Only a loss of over 1.5 s was refused.

**Fix.** If that finds fewer frames than the header counts, the file is read by its index. The stretch is then a held frame, with the usual warning.

**Not chosen.** To read every AVI by its index would drop the end of a recording that was broken off after its last index.

**Cost.** An AVI is read once more.

**Open.** One that has lost its index too can still lose up to 1.5 s, as a second tester saw with two codecs. No fix has been tried.

**Test.** `WrongFilmsTest.aDamagedStretchOfAnAviKeepsItsLength`. `soDoesOneOfAnAviThatHasLostItsIndex` is marked as a known bug.
