# Clocks still order an unpublishing and a copy that no origin has read

This is open. It is what remains of [an earlier bug](clocks-order-unpublish-and-publish.md), and the model that fixed that one found it.

**How it shows.** A show is published while the origins are down, on a clock that is ahead. It is then unpublished from a machine that cannot read the storage, with the origins still down.
When they start, the show is on sale. `unpublish` warns of this. In the other order, with the unpublisher's clock ahead and no node up for the publish, the copy is deleted if that origin had never listed the show.

**Cause.** The two commands share nothing, and a stamp does not say whether its number came from a clock or from a serial that the publisher had seen.

**What would fix it.** A copy could record the serial that its publisher saw, and an unpublishing the stamps that it saw. An origin would then hold back a copy that neither names. That changes both formats, and was not built.

**Test.** `UnseenCopyTest` shows the second order, and is marked as a known bug.
