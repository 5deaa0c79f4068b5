# Commands by a film's id miss its AV1 twin

**Found by** independent model testers of showings and of films.

**How it showed.** With the id that a sale names, `traces delete` left the chunks of AV1 viewers, and `viewings` did not find them. After `unpublish` they played on, and the title sold that version in AV1 alone. Each command exited with 0.

**Cause.** A site files such a viewer under the twin's id, and commands took an id for itself alone.

**Fix.** `CatalogueClient.withTwins` widens an H.264 id, also to twins that are unpublished, since their traces remain. `unpublish` passes the twins as remnants. Widening `ShowCatalogue.named` would have made stored unpublishings take more down on replay.
A twin stays while another H.264 version of its film is on sale, so a site also refuses a ticket whose own show is unpublished, whichever codec it would get.

**Cost.** Up to four more reads of the control log for a command. Without the log, a delete by id exits with 3 if a twin could be left.

**Tests.** `WholeFilmTest` and `TicketJudgeTest.aTicketForAnUnpublishedShowDoesNotPlayItsTwin`.
