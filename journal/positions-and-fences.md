# What came first, and who may still grant, after a restore

A restore makes two branches of the control log, which use the same indexes. Three kinds of bug came from acting on one branch as if the other did not exist: [false confirmations](bugs/stray-site-admits-revoked-ticket.md), [valid tickets that were refused](bugs/hand-back-ends-later-ticket.md), and [an overbooked link](bugs/skipped-machine-overbooks-link.md). The options below were weighed on paper. Only the chosen ones were built.

## Confirmations

Whatever asks another node whether it has a change now passes an `EntryName`, which is an epoch and an index. A node's own waits keep the bare index, since its proposals and reads already check that the log continues its copy.

The first plan put the epoch into every proposal's answer. A leader of 0.7.0 gives none, and a cancel is committed by an origin and not by the command. So a command names the log's last entry after its commit, which members of both releases can tell.

## The date of a revocation that comes back

| Date it to | Verdict |
|---|---|
| The last rebuild that skipped the returning node, as first planned | Unsound. That node may have returned long ago, and be put back now from a backup of a branch that ran later. A ticket would outlive a revocation that came after it |
| The first rebuild after the branches part | Unsound if the cluster went to one branch, then to the other, and back |
| The same, if the revocation is in a generation that both have | Sound unless members are resumed with their memory. The manual forbids that, but the histories do it, and 0.7.0 loses no revocation there |
| A wall clock | A wrong clock would undo a revocation |
| The present epoch | Always sound, and useless after one election |
| The present generation, or the first skip if the revocation is in an epoch that both have | Chosen. [One case](bugs/hand-back-after-second-rebuild.md) stays undecidable |

Putting the date in place of the revocation's serial would have saved a table. But a later hand-back looks only above the index that two copies share, and would have missed it.

For a ticket that has more revocations than it can name, its generation's number would be a short proof. It fails when a memory image forks a generation, so the ticket names epochs.

## The fence

| Option | Verdict |
|---|---|
| Every machine needs a lease from the first group | A lost first group would again blur every viewer |
| Seats name the generation, and registrars refuse lower ones | A lost branch may have the higher number |
| Siblings tell the registrars, with the fence as one more lease | No disk is needed, but the site depends on every group for as long as the machine is away, which after `--stopped` is for good |
| After every rebuild, all sites wait for every group | It would cover machines that nobody knows of, but a power cut with one dead group would blur the whole fleet |
| The log lists the fenced machines, and registrars save the list | Chosen |

Registrars take the list only from linearizable reads, one after the other. So they need no order between the fences of two branches, and the seat protocol's messages are unchanged. A dead group is declared with the `--stopped` that `map apply` already had.

A fence is lifted by the machine's word, and not for one of its processes. If it later starts on an old disk and catches up from another skipped node, it has its old share again.

## The wider histories

They add skipped nodes, runs of 9 to 12 refunds, sales in progress and the gate. The first 705 seeds had five failures. The four that were read showed [two](bugs/skipped-copy-wins-at-new-members.md) [faults](bugs/nine-revocations.md). With those mended, 9,999 of 10,000 seeds passed. The other, 4,725, was mended afterwards, and the 10,000 were not played again.

A later ticket may still be refused in them if its sale had missed a revocation, and the site is in another generation or in one that began before the gate. Once a node has been skipped and copies have parted, a change that is no denial is owed only if every copy has it.
