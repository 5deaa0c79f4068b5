# A site never fetched the torn end of an ordered show again

**Found by** an independent model tester of the clients and connectors.

**How it showed.** A site was killed and an extent cut short, as a power cut can leave it. The list said 60%, but nothing was fetched in 75 s. With the origin then down, a viewer stalled.

**Cause.** Whether a show is whole went by the bits in each extent's header, which outlive the cut. A refill skips those segments for the same reason.

**Fix.** A show that takes fewer bytes than when it was warmed is not whole. If the headers deny that, the job reads and checks every tile, as a first warming does.

**Rejected.** To check each extent's table against its length at every survey reads 92 KB for each, and the last tile's length is not in it.

**Limit.** On a site of several machines, what a machine holds of its siblings' part can hide a short file. So can a refill of a missing file that ends first. No tile is ever served wrong, since each read is checked.

**Test.** `WarmIT#alsoTheEndOfAFileThatAPowerCutHasLeftShort`.
