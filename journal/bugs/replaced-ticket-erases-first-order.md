# A replaced ticket took the first order out of the record

**Found by** a model tester who had not seen the code before.

**How it showed.** After `replaceTicket`, no record named the order on which most of the show was watched.

**Cause.** Each connection's ticket overwrote the last.

**Fix.** `order` is the latest number, and `earlier_orders` has the others, up to 63.

**Cost.** One more field in such records.

**Test.** `ViewingsTest.aViewingKeepsTheOrdersOfTheTicketsThatItHasReplaced`.
