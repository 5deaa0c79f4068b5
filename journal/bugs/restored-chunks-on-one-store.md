# Restored chunks are erased by their earlier expiry

**Found by** an independent model tester of the operator's tools.

**How it showed.** A store was down while chunks expired and were restored. When it returned it erased them, and after two disks were replaced they were gone.

**Cause.** Expiry erased a chunk by its key as soon as any of its positions was due.

**Fix.** A store keeps all the positions of a chunk, and erases it when all have expired. A chunk for whose position any store has voted is added anew, and a write whose position gets a vote while it waits hears retry.

**Other ways and wrong guesses.** Keeping only the newest position fails, since streams arrive in any order and positions in different streams cannot be compared.

**Cost.** One more look-up for each chunk that is written. A chunk that two stores took now goes with the later of the two, so `ExpiryTest` asks for that.

**Test.** `ExpiryTest.aStoreThatMissedAnExpiryKeepsWhatWasRestoredSince`.
