# A delete of one version takes another's traces in AV1

**Found by** an independent model tester of the fixes of commands by a film's id.

**How it showed.** Publish a film in H.264, and again with an ffmpeg that gives another id; a wrapper stood in for that. Unpublish the first id, and then publish the film in AV1. Ann buys the second version, watches in AV1, and saves 5 chunks. `traces delete --show` with the first id erases all 5, though no ticket for that id ever named the twin. Version 0.6.0 keeps them.

**Cause.** `CatalogueClient.withTwins` gives every AV1 encoding of the film. `Takedown.of` spares one that another H.264 version on sale uses, and `TracesDeleteCommand.ids` does not.

**Fix.** The fix that widened an id to its twin had caused this. Nothing records which H.264 id a chunk's ticket named, so a twin of several versions is kept. If it has chunks, the command names it and exits with 3.

**Test.** `WholeFilmTest.aDeleteNamesAndKeepsATwinThatMayBeAnotherVersions`.
