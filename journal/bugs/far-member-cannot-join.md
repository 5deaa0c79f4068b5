# A member whose round trip is over 0.7 s cannot join the log

**Found by** a model, while it let [slow members elect a leader](slow-members-elect-nobody.md). It is open.

**How it shows.** A registrar of the first group restarts, with a round trip of 0.8 s to the others. After a minute it still says that it finds no majority. With 0.6 s it joins.

**Cause.** `LogMember` gives the question with which it joins a fixed 0.7 s, so every answer comes too late.

**Test.** `SlowMembersTest.aMemberJoinsOverARoundTripOf800Ms`, which is marked as a known bug.
