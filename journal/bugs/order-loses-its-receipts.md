# `lumen ticket` dropped receipts too readily, and could send too large an order

**Found by** an independent model reviewer, by reading. Tests with stand-ins for the origins then showed each.

**How it showed.**

1. Any status 400 made the command order again without the receipts. We found no receipt that the command sends and a real origin refuses, but a refusal would have been hidden.
2. In an upgrade it bought without receipts from an earlier origin, although a later one would have taken them.
3. An order for 5,000 long names could pass the 1 MiB of a request, with their receipts or with characters that JSON escapes. The command then failed with no cause given.

**Fix.** Only an origin that says it does not know the field is asked again, and only after all others have failed. An order holds 1,000 viewers.

**Cost.** Five requests in the place of one.

**Test.** `ReceiptOrdersTest`.
