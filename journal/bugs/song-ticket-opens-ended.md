# A song's ticket opened with "The show has ended"

**Found by** an independent model tester of the pages.

**How it showed.** A viewer left in the first second of one song, and opened a ticket for the song before.

**Cause.** `PlayClock.enterRange` took the segment `untilS` to be inside the range, which ends before it.

**Fix.** That segment is outside, so play begins at the range's start.

**Cost.** An application that opens a player exactly at its range's end now gets the start, as it did a second later.

**Test.** `PreparingTest#aPlaceInTheFirstSecondAfterASongBeginsThatSong`.
