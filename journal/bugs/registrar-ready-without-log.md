# A registrar with no control log said that it was ready

**Found by** two independent model testers of the operator's procedures.

**How it showed.** The manual says to replace a registrar once the last one is ready. A new one behind a firewall, or on a folder that it could not write to, was ready at once. So the next was replaced, the log was left on one disk, and sales stopped. With all three on empty folders, `status` exited with 0.

**Cause.** `LogMember.health` called a member ready unless it knew of a log that it had not joined. It learns that only from another member's answer, and a failed disk excused it too.

**Fix.** The burden of proof is turned round. A member is ready for 3 s after it has shown that it votes, hears a leader and has caught up. There are two exceptions, in which no log exists: a cluster that is provably new, and a member that every node has told so. The second covers the first registrar of an upgrade from 0.5.0, with no code for that release.

**Rejected.** Asking the followers whether a log exists does not help, since a firewall hides their answers too. Excusing a member on its own disk would let a rolling restart pass one that comes back behind a firewall.

**Cost.** The last registrar of three is not ready while it is alone. A dead site stops an upgrade from 0.5.0 at the first registrar.

**Test.** `LogReadinessTest`, of whose ten cases eight failed before.
