# A site with restored key files admits the tickets of a leaked key

**Found by** a model that read the code, and then reproduced it on real processes.

**How it showed.** Sell a ticket, run `keys rotate-tickets --after-s 0`, and back up a site's keys. Run `keys retire-tickets --idle-s 0`, and copy the keys, after which the site refuses the ticket. Then restore its keys, and restart it. It was ready, and welcomed the ticket.

**Cause.** A site judged keys by its own files alone. The control log had [a note of the retirement](origin-sells-with-retired-key.md), but only origins read it.

**Fix.** A node whose files have dropped a key altogether makes a second note, in a form that 0.6.0 keeps. A site then refuses that key's tickets and passes, and ends their viewings, whatever its files say.

**Rejected.** To read the first note at sites. It does not say whether passes stay good, and a node that was given another cluster's keys makes it too, which would have ended every ticket for good. The new note needs a later key that both the node and the log know.

**Cost.** Putting the old files back no longer undoes a mistaken `--idle-s 0`.

**Limits.** No note is made in a cluster that has had two series of keys, since their numbers then give no order. A key that is retired in due course needs none, because its tickets have expired.

**Fix in 0.7.0.** Nodes note nothing. `keys retire-tickets` [commits the key's id](../revocation-ids.md), which also ends the limit. For what older releases dropped with no note, `upgrade finish` commits which of their keys are in force, and no other works.

**Tests.** `TicketJudgeTest.aSiteWithRestoredKeysGoesByWhatOthersHaveDropped` and `aLeakedKeyOfASecondSeriesStaysDeadAtASiteOnRestoredFiles`; for older keys, `aKeyThatAnOlderReleaseDroppedUnnotedIsDeadOnceTheUpgradeListsTheRest` and `RestoredKeysTest`.
