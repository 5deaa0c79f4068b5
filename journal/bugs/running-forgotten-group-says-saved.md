# A group that is forgotten while it runs says saved to a deleted viewer (open in part)

**Found by** a model, by reading.

**How it showed.** A group is taken out of the cluster file and forgotten, but is left running, against the manual's steps. A viewer is then deleted. A site whose file lists the group sends it that viewer's chunk, and hears saved. No export has the chunk, and the group erases it as soon as it hears another group again.

**Cause.** A store asked whether its group was forgotten only [when it started](forgotten-group-confirms-deleted-viewer.md), and the other groups did not answer a node that their cluster file lacked.

**Fix.** Each second a store asks one store of the other groups, in turn, over HTTP. That one route also admits a trace store's certificate that the cluster file lacks. The answer is the number of the change that removed the group, and is 0 if the answering store's file lists the group. The asker votes only while it knows a later change, so an old answer cannot stop a group that was added again. A store of an earlier version never asks, and has no such route; a failed request changes nothing.

**Cost.** One small request a second from each store, if there are several groups.

**What stays.** The group says saved until two of its stores have had the answer. That takes a second or two, longer if some of the stores asked are down or old, and for ever if it is cut off. A store whose certificate the others no longer accept is cut off too.

A group that is cut off sees the same as one whose fellow groups are down, and must then go on saving. Nor can `forget` wait for it, since that command is also for a group that is lost. The second or two could be closed for a group that can be reached, if `forget` were given the former addresses and waited for an answer. That is not tried.

**A wrong argument** first claimed that no fix could cover any forgotten group. A model that reviewed it pointed out that the others' silence was a choice.

**Rejected.**

- A lease from another group: the loss of one of two groups would stop all saving.
- A reply in `TraceStore.receive`: it would pass on the stores' logic alone, but a real node closes a stranger's peer link first.
- A public route: a caller without a credential may read only `/health` and `/ready`.
- Writing the note to disk: a store that restarted with it could enrol anew on the word of a peer that had not heard yet.

**Tests.** `StoreProceduresIT.aGroupThatIsForgottenWhileItRunsStopsSavingUntilItIsAddedAgain` on real processes, and in `GroupChangesTest`, `aGroupThatIsForgottenWhileItRunsDoesNotSaveADeletedViewer` and `aGroupThatWasToldSavesOnceItIsAddedAgainWhateverOldAnswersCome`. `aGroupThatIsForgottenWhileItIsCutOffDoesNotSaveADeletedViewer` is expected to fail.
