# An export or backup fails during a rolling restart

**Found by** an independent model tester, by reading. It is shown on the reader's logic, and not on real processes.

**How it showed.** A read that outlasted the restarts of two stores of a group ended as incomplete, although two stores were up all the time.

**Cause.** Each of a group's two cursors left a store for good when it failed, and there is one spare.

**Fix.** With no spare left, a cursor that has read something waits up to 30 s for a store that it has used. It does not take the other cursor's former store: the two are at different keys, so a range could be read from one store twice.

**Cost.** A read that loses two stores for good fails 30 s later.

**Test.** `MergedReadTest`.
