# A delete of one version takes another's traces in AV1

**Found by** an independent model tester of the fixes of commands by a film's id.

**How it showed.** Publish a film in H.264, and again with an ffmpeg that gives another id; a wrapper stood in for that. Unpublish the first id, and then publish the film in AV1. Ann buys the second version, watches in AV1, and saves 5 chunks. `traces delete --show` with the first id erases all 5, though no ticket for that id ever named the twin. Version 0.6.0 keeps them.

**Cause.** `CatalogueClient.withTwins` gives every AV1 encoding of the film. `Takedown.of` spares one that another H.264 version on sale uses, and `TracesDeleteCommand.ids` does not.

**First fix.** Nothing recorded which H.264 id a chunk's ticket had named, so a twin of several versions was kept and named, with status 3. That was only a warning.

**Fix.** A site saves a trace under the show that the ticket was sold for, in whichever codec it is played. A version's delete then takes exactly its viewers.

**What that left.** Chunks that earlier releases saved under a shared twin's own id stayed for good, even once both versions were deleted. And a twin with no chunks was deleted with either version, which took the viewer's viewing records of the other, and would have kept a backup's chunks from returning.

Now a shared twin is deleted with the last of its versions, and never before. The control log says which are deleted: for a viewer by its bans, and for a show by a generation that the log itself decided, since a delete by 0.6.1 may have been followed by more such chunks. Until then the command names the versions that are left. A viewing record has the ticket's show in `sold`, so new records go with their own version at once.
A version that is restored with `--despite-delete` gets a further era, so that it no longer counts as deleted.
An AV1 show that 0.6.1 parted from its twin cannot be told from one that stood alone, and so goes only by its own id or by the title.

**Tests.** `WholeFilmTest.aSharedTwinsOldTracesGoWithItsLastVersion`, `WholeFilmTest.aViewersDeleteOfOneVersionSparesAndNamesItsOldViewingOfASharedTwin`, `ViewingsTest.aDeleteOfOneVersionTakesOnlyItsOwnViewingsOfASharedTwin`, `UploadsAndDeletesTest.theTraceOfAViewerWhoPlaysATwinIsSavedUnderTheTicketsShow`, `WholeFilmTest.aDeleteNamesAndKeepsATwinThatMayBeAnotherVersions`.
