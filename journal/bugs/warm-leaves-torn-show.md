# A site never fetched the torn end of an ordered show again

**Found by** an independent model tester of the clients and connectors.

**How it showed.** A site was killed and an extent cut short, as a power cut can leave it. The list said 60%, but nothing was fetched in 75 s. With the origin then down, a viewer stalled.

**Cause.** Whether a show is whole went by the bits in each extent's header, which outlive the cut. A refill skips those segments for the same reason.

**Fix.** A show that takes fewer bytes than when it was warmed is not whole. If the headers deny that, the job reads and checks every tile, as a first warming does.

**The first fix had a gap,** which an independent model tester of it found. If another file was missing too, or the check failed half way, a refill ran first, and noted the short size as the whole. Only a job that has read every tile now lowers that figure.

**Rejected.** To check each extent's table against its length at every survey reads 92 KB for each, and the last tile's length is not in it.

**The second fix had one too.** On a site of several machines, what a machine held of its siblings' part could hide a short file.

**The last fix** compares no sums. Each extent's header has its length, and a shorter file counts as empty; see [the decision](../warming-from-the-log.md).

**Test.** `WarmIT#alsoTheEndOfAFileThatAPowerCutHasLeftShort` and `WarmIT#aMachineIsListedByThePartThatItOwnsNow`.
