# A read error silenced the rest of a show

**Found by** an independent model tester of video publishing.

**How it showed.** The disk failed only while the sound was encoded. The show was silent from there, with status 0 and no warning.

**Cause.** The sound's errors were dropped, and a segment past the end of the sound is filled with silence.

**Fix.** As for [the picture](read-error-shortens-show.md). Damage in the sound now gives a warning too.

**Test.** `WrongFilmsTest.soundThatCannotBeReadToItsEndIsNotFilledWithSilence`.
