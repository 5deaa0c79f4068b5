# A film that is published again forgets its twin's traces

**Found by** an independent model tester of the fixes of commands by a film's id.

**How it showed.** Ann watches a film in AV1. Unpublish its id, which takes the twin too. Publish it again in H.264 from a file with a corrected title tag, which gives the same id. By that id, which her ticket names, `viewings` finds nothing, and `traces delete` leaves her 5 chunks. Both exit with 0. With the first file, both work.

**Cause.** `ShowCatalogue.filmToKeep` keeps a show's film only for a twin that is on sale, and `CatalogueClient.withTwins` pairs by the present film alone.

**First fix.** `traces delete` and `viewings` named an unpublished AV1 version with no partner left, and exited with 3. That remains for a catalogue in which 0.6.1 has already parted the two.

**Fix.** The catalogue keeps every film that a show was made from, so the twin stays known, and the delete takes it. New traces are [saved under the ticket's id](delete-takes-other-versions-av1-traces.md) anyway.

**Test.** `WholeFilmTest.aDeleteStillTakesTheTwinOfAFilmThatWasRetagged`.
