# A clear poster turned black

**Found by** an independent model tester who replayed faults reported to other players.

**How it showed.** Black lettering on a clear ground became a black poster.

**Cause.** The conversion to JPEG dropped the alpha.

**Fix.** A dark picture is laid on white, and a light one on black. One fixed ground would lose white lettering instead.

**Cost.** One more short run of ffmpeg for each poster.

**Test.** `FilmNotesTest.letteringStandsOutFromAClearGround`.
