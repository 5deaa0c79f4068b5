# A film that is published again forgets its twin's traces

**Found by** an independent model tester of the fixes of commands by a film's id.

**How it showed.** Ann watches a film in AV1. Unpublish its id, which takes the twin too. Publish it again in H.264 from a file with a corrected title tag, which gives the same id. By that id, which her ticket names, `viewings` finds nothing, and `traces delete` leaves her 5 chunks. Both exit with 0. With the first file, both work.

**Cause.** `ShowCatalogue.filmToKeep` keeps a show's film only for a twin that is on sale, and `CatalogueClient.withTwins` pairs by the present film alone.

**Fix.** `traces delete` and `viewings` name an unpublished AV1 version of the title that has the same length and no partner left, if it has chunks or records, and exit with 3. Keeping the old film in the catalogue was not taken: the retagged file could then never get a twin.

**Test.** `WholeFilmTest.aDeleteNamesAndKeepsATwinThatMayBeAnotherVersions`. The note of `viewings` has none.
