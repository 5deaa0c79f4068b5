# An edge that is short of CPU stalls some whom it has admitted (open)

**Found by** the project's own runs of `twice-too-many`; see [the redirect storm](../redirect-storm.md#twice-too-many).

**How it shows.** In a simulated twentieth of that scenario, 6, 5 and 4 of about 143 viewers began to play and then stalled, in three seeds. A real run on a busy machine had 686 of 6,260.

**Cause, as far as known.** A newcomer whose start is overdue plays as soon as it has one segment, and the edge sends the second too late.

**The check.** Its limit had been loosened from a tenth of the viewers to a sixth, on one seed. It is a tenth again, on three.

**Test.** `ShortOfCpuStoriesTest.ofTwiceTooManyViewersNoneThatBeginsStalls`, which is expected to fail.
