# Forced subtitles took the language

**Found by** an independent model tester of file formats.

**How it showed.** English had one caption, and the full track was listed as `en-x-2`.

**Cause.** The first track got the tag, whatever its flags.

**Fix.** Tracks are ranked: forced ones and comments last, then those for the hard of hearing, and the default first. The page calls a further track "English (2)".

**Cost.** None.

**Test.** `FilmNotesTest.theFullTrackHasTheLanguage`.
