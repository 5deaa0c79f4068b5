# Repeating a cut removed a second song

**Found by** an independent model tester of corrections and notes.

**How it showed.** `publish encore --from encore --keep-seconds 0-4,8-` was given again, as the manual and an error's message advised. It exited with 0, and the title also lacked the next song.

**Cause.** The title stood for its newest version, which was the cut itself, and nothing recorded how that was made.

**Fix.** The catalogue keeps each correction's `CorrectionRecipe`. `CorrectionSource` looks through the corrections that led to the version on sale, and makes a matching one again from its own source. A cut of release 0.7.0 is recognized by its film's digest, which follows from its source's and the edits. See [the decision](../versions-of-a-title.md).

**Cost.** A deliberate second cut with the same stretches needs the show's id. Each corrected entry grows by its recipe.

**Test.** `RandomVersionsTest`, `CorrectionsIT.theManualsCorrectionsWorkInTheirOrderAndASecondTime`, `EarlierCutsTest`.
