# A group that is forgotten while it runs says saved to a deleted viewer (open in part)

**Found by** a model, by reading.

**How it showed.** A group is taken out of the cluster file and forgotten, but is left running, against the manual's steps. A viewer is then deleted. A site whose file lists the group sends it that viewer's chunk, and hears saved. No export has the chunk, and the group erases it as soon as it hears another group again.

**Cause.** A store asked whether its group was forgotten only [when it started](forgotten-group-confirms-deleted-viewer.md), and the other groups did not answer a node that their cluster file lacked.

**Fix.** Each second a store asks one store of the other groups, in turn, over HTTP. That one route also admits a trace store's certificate that the cluster file lacks. The answer is the number of the change that removed the group, and is 0 if the answering store's file lists the group. The asker votes only while it knows a later change, so an old answer cannot stop a group that was added again. A store of an earlier version never asks, and has no such route; a failed request changes nothing.

**Cost.** One small request a second from each store, if there are several groups.

**A second fix.** The group says saved until two of its stores have had the answer, which takes a second or two, and for ever if it is cut off. But players reach it only through a site. So `traces forget` first asks every site which stores it uses, and forgets nothing while one uses the group. That needs no word with the group. On real processes, three of eight deleted viewers had heard saved from a group that was cut off.

**What stays.** A site that `forget` did not hear, since it was down, cut off or of an earlier version, or one that is started later with the old file, can still use the group.

If that site and the group are both cut off from the rest, no fix is possible. They see the same as when the rest is down, and must then go on saving. Nor can `forget` wait for them, since that command is also for a group that is lost, perhaps with a site.

If the site hears another group, it learns of the delete within 10 s, for its viewing records, and could refuse the viewer itself. That would shorten the fault and not end it, and was not tried.

**A wrong argument** first claimed that no fix could cover any forgotten group. A model that reviewed it pointed out that the others' silence was a choice. A second one claimed it for every group that is cut off, and overlooked the sites.

**Rejected.**

- Failing `forget` while a site is silent: a site that starts later with the old file would still get past it, and a lost region could not be given up.
- A lease from another group: the loss of one of two groups would stop all saving.
- A reply in `TraceStore.receive`: it would pass on the stores' logic alone, but a real node closes a stranger's peer link first.
- A public route: a caller without a credential may read only `/health` and `/ready`.
- Writing the note to disk: a store that restarted with it could enrol anew on the word of a peer that had not heard yet.

**Tests.** `StoreProceduresIT.aGroupThatIsForgottenWhileItRunsStopsSavingUntilItIsAddedAgain` on real processes, and in `GroupChangesTest`, `aGroupThatIsForgottenWhileItRunsDoesNotSaveADeletedViewer` and `aGroupThatWasToldSavesOnceItIsAddedAgainWhateverOldAnswersCome`. `FullAnswersTest.aGroupIsNotForgottenWhileASiteSendsItUploads` shows the second fix. `aGroupThatIsForgottenWhileItIsCutOffDoesNotSaveADeletedViewer` is expected to fail.
