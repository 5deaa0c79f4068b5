# A twin that is still being encoded undoes an unpublishing

**Found by** an independent model tester of the fixes of commands by a film's id.

**How it showed.** A title has a good version and a newer, bad one. Unpublish the bad id while its AV1 twin is being encoded. Both commands exit with 0. The title then sells the bad film in AV1 alone, and an H.264 device gets `UNSUPPORTED_CODEC`. If the encode ends first, the good version is sold.

**Cause.** `Publication.requireH264Stays` runs only before the encode, and `Takedown` knows only the twins that the catalogue has.

**The first fix** checked again after the encode. An unpublishing between that and the commit still got past it, and so did one of a title's only version.

**Fix.** The command notes before the encode that it is making a twin, and the log itself refuses a twin whose H.264 show is not on sale. So no moment is left between the check and the commit.

**Test.** `LateTwinTest`.
