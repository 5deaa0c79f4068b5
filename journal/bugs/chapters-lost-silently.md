# Chapters were lost without a word

**Found by** an independent model tester who replayed faults reported to other players.

**How it showed.** Markers gave no set list, and a chapter over a whole set swallowed its songs.

**Cause.** Each chapter began where the last ended, and was skipped if it was then empty.

**Fix.** A marker lasts until the next chapter. One that holds a row of others gives way to them. Each dropped chapter is named.

**Cost.** A song with chapters for its verses gives way to those too, with the warning.

**Test.** `FilmNotesTest.chaptersBecomeSongsOrAreNamed`.
