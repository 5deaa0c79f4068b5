# A group that is forgotten while it runs says saved to a deleted viewer

**Found by** a model, by reading.

**How it showed.** A group is taken out of the cluster file and forgotten, but is left running, against the manual's steps. A viewer is then deleted. A site whose file lists the group sends it that viewer's chunk, and hears saved. No export has the chunk, and the group erases it as soon as it hears another group again.

**Cause.** A store asked whether its group was forgotten only [when it started](forgotten-group-confirms-deleted-viewer.md), and the other groups did not answer a node that their cluster file lacked.

**Fix.** Each second a store asks one store of the other groups, in turn, over HTTP. That one route also admits a trace store's certificate that the cluster file lacks. The answer is the number of the change that removed the group, and is 0 if the answering store's file lists the group. The asker votes only while it knows a later change, so an old answer cannot stop a group that was added again. A store of an earlier version never asks, and has no such route; a failed request changes nothing.

**Cost.** One small request a second from each store, if there are several groups.

**A second fix.** The group says saved until two of its stores have had the answer, which takes a second or two, and for ever if it is cut off. But players reach it only through a site. So `traces forget` first asks every site which stores it uses, and forgets nothing while one uses the group. That needs no word with the group. On real processes, three of eight deleted viewers had heard saved from a group that was cut off.

**The third fix** covers the sites that `forget` did not hear. It was long thought impossible, since a site and a group that are cut off together see the same as when the rest is down. That holds only for a site that is running, and the operator can answer for those.

- `forget` needs an answer from every site in the file, or its name after `--dead-sites`.
- A site marks its uploads to a group until that group has saved one. A store holds a marked upload until two stores of every other group have answered a question sent after it came. They answer only a group that their file lists and that they have not forgotten.

The store asks, and not the site, since an old file may not list the groups that know. The mark is a last byte that stores of 0.5.0 pass over. The cost is one round trip between groups on a site's first uploads, and that a site which starts while another group is wholly down saves nothing until that group is back or has left the stores' file. Players keep their chunks meanwhile. The word of any one other group would be cheaper, but two forgotten groups would vouch for each other.

**A wrong argument** first claimed that no fix could cover any forgotten group. A model that reviewed it pointed out that the others' silence was a choice. A second one claimed it for every group that is cut off, and overlooked the sites.

**Rejected.**

- A lease from another group: the loss of one of two groups would stop all saving.
- A reply in `TraceStore.receive`: it would pass on the stores' logic alone, but a real node closes a stranger's peer link first.
- A public route: a caller without a credential may read only `/health` and `/ready`.
- Writing the note to disk: a store that restarted with it could enrol anew on the word of a peer that had not heard yet.

**Tests.** `StoreProceduresIT.aGroupThatIsForgottenWhileItRunsStopsSavingUntilItIsAddedAgain` on real processes, and in `GroupChangesTest`, `aGroupThatIsForgottenWhileItRunsDoesNotSaveADeletedViewer` and `aGroupThatWasToldSavesOnceItIsAddedAgainWhateverOldAnswersCome`. `FullAnswersTest.aGroupIsNotForgottenWhileASiteSendsItUploads` shows the second fix. `aSiteThatStartsWithAnOldFileSavesNothingInAForgottenGroupThatIsCutOff` shows the third.
