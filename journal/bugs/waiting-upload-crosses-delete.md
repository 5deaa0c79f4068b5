# An upload that waits inside an edge crosses its show's delete

**Found by** a model's reading of the code, and then shown by `IntakeTest`.

**How it showed.** A player's upload waits at a busy edge, and the player saves the chunk through another site. The operator deletes the show's traces, which erases that copy. The first edge then saves its copy in the new generation.

**Cause.** [The fence](paused-site-undoes-show-delete.md) rests on a connection's order: what follows a bid that has seen the delete was sent after it. The edge broke that order in three places, and the reading had found only the first.

1. `UploadTurns` put an upload off, and the fence was asked only at its turn, after later bids.
2. `Mailbox` put a new bid in the place of the one that it replaced, ahead of the uploads between them.
3. The fence was made when the site's thread opened the session. The network thread was already reading by then.

**Fix.** The fence is made before the connection is read, and an upload's generation is settled as it leaves the mailbox (`Site.accept`). Only hashing and relaying wait for a turn, and stores refuse an erased generation. A bid passes no message.

A viewer's delete was never affected, since a ban is for good and every store checks it.

That left a client which uploads before it has heard anything, at an edge that is paused between its answer to the upgrade and its first read. The protocol at first told clients to wait, which weakened the promise to older ones. Now the ticket is judged and the fence made before the upgrade is answered.

**Tests.** The three of `IntakeTest`, each of which failed before, and `ViewerPortTest.theFenceOfUploadsStandsBeforeTheViewerCanSendOne`.
