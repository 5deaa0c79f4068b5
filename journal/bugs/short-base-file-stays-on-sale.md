# A show with a short base layer stayed on sale

**Found by** an independent model tester of suspected bugs.

**How it shows.** A base layer was cut short in place. Tickets were sold for minutes, also while a site read that file again and again.

**Cause.** A site asks for a base layer as a whole, so the origin sent what it had and saw no error. The patrol takes four minutes for each two-hour show.

**Fix.** An origin compares a base layer's length with its index whenever it opens either. A second walk looks only at these two, reads a sixth of the index and hashes nothing. It rests nine times as long as it reads, and shows that are being sold get every other turn.

A check within the sale would close the last seconds, but a sale reads no storage, so that it goes on while a disk hangs. In a large catalogue the first sales of a show that nobody has bought or played for long can still come before the walk.

**Cost.** Up to a tenth of one thread, and a read of 2.7 kB for each base layer or index that is sent. A bucket's files are still not checked.

**Test.** `HeldCopiesTest.norDoesAReadOfAWholeFileThatIsShort` and `aShortBaseLayerDoesNotWaitForTheSlowWalk`.
