# An empty `opens` sold a ticket that was open at once

**Found by** an independent model tester.

**How it showed.** A storefront's template left the date empty, and the sale succeeded.

**Cause.** Jackson reads an empty text as an absent time or number.

**Fix.** Requests are read by a mapper that refuses both. Stored entries are read as before.

**Test.** `JsonTest`.
