# One connection with no credential hung a node

**Found by** an independent model tester of tickets and access.

**How it showed.** A client repeated a request with an `Expect` header on the cluster port, and read no answer. The heap filled, and the node hung.

**Cause.** Netty's aggregator answers `Expect`, and a body that is too large, by itself. Those answers went past the back-pressure in `HttpConnection`. Netty's decoders also ask for more input amid a message even while reading is paused, which was a second way past it.

**Fix.** `BodyGate` hangs up when it would add an answer of its own to 64 KiB of unread ones. `ReadGate` makes a pause hold.

**Failed attempt.** Closing alone still let the node grow from 107 to 1,339 MB. TLS waits for its last words to be read, and the node went on reading meanwhile.

**Test.** `UnreadAnswersTest`.
