# Refusals echoed line breaks

**Found by** an independent model tester of the shop.

**How it showed.** Input with a line break began a line of its own in the answer, and so in a shop's log.

**Cause.** Refusals quoted input as it came.

**Fix.** The three places that write a refusal make it one line.

**Cost.** None.

**Test.** `RefusalsTest.quotedInputBeginsNoLineOfItsOwn`.
