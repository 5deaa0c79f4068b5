# An order in chunks of one byte held a network thread for seconds

**Found by** an independent model tester of the bounds on ports, who saw one such order take 10 s on busy cores. On idle ones a megabyte took about 1.7 s.

**Cause.** The fix for [unfinished requests](short-headers-fill-heap.md) had the whole body copied after every 16 pieces, so that pieces would not keep their large buffers. The copying grew with the square of the body: 32 GB for a megabyte. Only a caller with a credential can send that much.

**Fix.** The newest 16 pieces are copied into one part, and the whole only after 64 parts.

**Failed attempt.** A test that timed eight such requests passed without the fix. The test now counts the bytes that are copied.

**Test.** `BodyGateTest`.
