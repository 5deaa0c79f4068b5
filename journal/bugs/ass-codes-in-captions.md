# ASS codes were shown as captions

**Found by** an independent model tester of file formats.

**How it showed.** Viewers read drawing commands, an editor's remarks and `\h`.

**Cause.** Every track went through ffmpeg's SRT, which passes those on as text.

**Fix.** A track is taken in its own format, and `AssEvents` reads ASS.

**Cost.** None.

**Test.** `FilmNotesTest.anAssTrackGivesOnlyWhatAPlayerWouldWrite`.
