# An origin with keys from before a rotation is ready, and sells dead tickets

**Found by** an independent model tester of the operator's tools.

**How it showed.** Back up an origin's machine, with its keys. Run `keys rotate-tickets --after-s 0` and `keys retire-tickets --idle-s 0`, copy the keys everywhere, and sell a ticket. Then restore that machine. `status` exits with 0 and has no warning, sales get 200, and the site refuses their tickets: "the ticket's key is unknown or retired". If only the data folder is restored, they play.

**Cause.** An origin signs with the newest key in its own folder. Its copy of the log shows that a newer key has signed, but only sites look at that, and a retirement is not in the log at all.

**Fix.** Any origin or site whose files have retired a key notes that in the log. An origin that would sign with such a key answers 503, is not ready, and says what to do.

**Rejected.** Refusing as soon as a newer key has signed elsewhere would stop an origin that merely gets its keys late, though its tickets are good.

**Test.** `RetiredKeyTest`.

**A second fault.** A site could note the retirement up to a second before a sound origin had read the same files, and that origin then refused a sale. It made `AccessTest` fail once. A sale now waits up to 3 s for the new keys.
