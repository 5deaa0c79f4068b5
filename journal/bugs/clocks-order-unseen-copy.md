# Clocks ordered an unpublishing and a copy that no origin had read

**Found by** the model that fixed [an earlier bug](clocks-order-unpublish-and-publish.md), of which this remained.

**How it showed.** `publish` and `unpublish` of one show both ran while the origins were down, and shared no node or storage. If the unpublisher's clock was ahead, the later copy was deleted. If the publisher's was, the earlier copy came back on sale.
A copy was also deleted if its origin listed it before hearing of the unpublishing, or if it was made on a slow clock elsewhere and copied in.

**Cause.** An origin compared a stamp with a serial, and either may be only a clock's reading.

**Fix.** `CopyOrder` wants evidence either way.

- A copy came before if the unpublishing names its stamp. The command names those that it reads, and those that origins have sold. An origin that the command reaches adds the one that it holds.
- A copy came after if its stamp reaches the serial, and either a mark lies beside it or the stamp has changed since the origin learned of the unpublishing. `unpublish` now leaves a mark where it read a copy itself, and `publish` leaves one for an unpublishing that nodes told it of.
- Any other copy is kept off sale, and `shows` names it. Either command settles it.

**Not chosen.** A second number in each copy would have changed the shows' format, and marks say the same. An origin could have raised the serial above a doubtful stamp, but that may undo another origin's return of the show.

**Cost.** With right clocks too, such a copy now waits for the operator. An unpublishing that 0.4.0 made names no stamps, so a copy that is restored after it is kept off sale, and not deleted.

**Test.** `UnseenCopyTest`, and `RepublishIT.aCopyThatNobodyHasReadStaysOffSaleThoughItsClockWasAhead`. The former used to expect a sale, which would be wrong if the same commands had come in the other order.
