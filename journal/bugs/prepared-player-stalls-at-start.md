# A prepared player is charged a stall at its start

**Found by** a model tester of a shop's whole path, in 5 of 120 real viewings.

**How it showed.** An application waited for `isPrepared()` and called `play()`. Its stats and its viewing record then had a stall, though the base layer was in hand.

**Cause.** "Prepared" counted a segment from its arrival, and the clock counts it from 30 ms later, when it can have been decoded. If the first two segments came almost together, an application that polled quickly began within those 30 ms. The same arithmetic went by the show's length and not by the ticket's range, so a player in the last two seconds of a song was never prepared. And just after a `seek` it still answered for the old position.

**Fix.** The state machine answers the question, and asks its clock whether this segment and the next can be displayed. The next matters for a start just before a segment's end.

**Rejected.** To excuse a short wait after `play()` would hide real late starts from the record.

**Test.** `PreparingTest`, in virtual time. With the old arithmetic, three of its cases stall for 20 to 30 ms and one waits for ever. The answer just after a seek has no test, since it is a race of two threads.
