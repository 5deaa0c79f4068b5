# A delete of one version takes another's traces in AV1

**Found by** an independent model tester of the fixes of commands by a film's id.

**How it showed.** Publish a film in H.264, and again with an ffmpeg that gives another id; a wrapper stood in for that. Unpublish the first id, and then publish the film in AV1. Ann buys the second version, watches in AV1, and saves 5 chunks. `traces delete --show` with the first id erases all 5, though no ticket for that id ever named the twin. Version 0.6.0 keeps them.

**Cause.** `CatalogueClient.withTwins` gives every AV1 encoding of the film. `Takedown.of` spares one that another H.264 version on sale uses, and `TracesDeleteCommand.ids` does not.

**First fix.** Nothing recorded which H.264 id a chunk's ticket had named, so a twin of several versions was kept and named, with status 3. That was only a warning.

**Fix.** A site saves a trace under the show that the ticket was sold for, in whichever codec it is played. A version's delete then takes exactly its viewers. The warning is left for chunks that lie under a shared twin's own id, as earlier releases saved them: nothing can tell whose those are.

**Tests.** `UploadsAndDeletesTest.theTraceOfAViewerWhoPlaysATwinIsSavedUnderTheTicketsShow`, `WholeFilmTest.aDeleteNamesAndKeepsATwinThatMayBeAnotherVersions`.
