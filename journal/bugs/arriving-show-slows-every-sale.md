# While a long show was being copied in, every sale by title listed all its files

**Found by** an independent model tester of the fixes for tickets and caches.

**How it showed.** A two-hour show in an origin's folder lacked its last file. On a busy machine, a sale of another title took about 570 ms in place of 30.

**Cause.** [An earlier fix](half-copied-show-goes-on-sale.md) checked at each sale whether the copy was whole.

**Fix.** The origin remembers the last file that was missing, and lists the rest only once that has come.

**Test.** `ArrivingCopiesTest`.
