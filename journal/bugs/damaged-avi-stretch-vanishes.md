# A damaged stretch of an AVI vanished with no warning

**Found by** an independent model tester of the clients and connectors, as a lead.

**How it showed.** With a second of the file zeroed, 12 s gave a show of 11 s, and exit 0.

**Cause.** An AVI has no timestamps. ffmpeg reads straight on, passes over what it cannot parse, and counts the frames that it finds. Only a loss of over 1.5 s was refused.

**Fix.** If that finds fewer frames than the header counts, the file is read by its index. The stretch is then a held frame, with the usual warning.

**Not chosen.** To read every AVI by its index would drop the end of a recording that was broken off after its last index.

**Cost.** An AVI is read once more.

**With no index.** A second tester saw that such a file still lost up to 1.5 s. Where the loss lies cannot be known, so it is refused. Unless the header's counts show that all is there, `AviFile` follows the file's chunks. It refuses the file if they break off, and either frames are missing or packets follow the break. That also finds lost sound, and damage in a file that has no counts.

**Wrong guess.** Too few frames alone prove nothing: a whole file may end with empty ones. And the header of a whole file counted three more packets of AAC than it held.

**Test.** `WrongFilmsTest.aDamagedStretchOfAnAviKeepsItsLength`. For a file with no index, `aDamagedAviThatHasNoIndexIsRefused`, `soIsOneThatHasLostOnlySound` and `butARecordingThatWasBrokenOffIsKept`.
