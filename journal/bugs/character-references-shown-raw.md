# Character references were shown as their code

**Found by** an independent model tester of file formats.

**How it showed.** `&#x266A;` and `&eacute;` in WebVTT reached viewers as they were.

**Cause.** Our own pattern knew eight names and short decimals, and ffmpeg's conversion of a track knew six.

**Fix.** jsoup decodes references, once, and a film's WebVTT track is copied and not converted.

**Cost.** One more library in the jar.

**Test.** `CaptionsTest.characterReferencesAreTheirCharacters`, and `FilmNotesTest.aWebVttTracksReferencesAreReadOnce`.
