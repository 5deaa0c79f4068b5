# An edge that is short of CPU stalled some whom it had admitted

**Found by** the project's own runs of `twice-too-many`; see [the redirect storm](../redirect-storm.md#twice-too-many).

**How it showed.** In a simulated twentieth of that scenario, 6, 5 and 4 of about 143 viewers began to play and then stalled, in three seeds. A real run on a busy machine had 686 of 6,260.

**Cause.** A newcomer played as soon as it had one segment. Its second left a tick later, and waited its turn with the writers all over again. A rule for overdue starts did not apply, since the site took the wait in a hello that had queued for seconds to be still ahead.

**Fix.** A site that is short of CPU sends the first two segments in one burst. A Java player whose start is overdue at such a site waits for the second. The page [got that rule later](page-starts-overdue-on-one-segment.md).

**Failed attempts.** The player's rule alone left 2 stalls in four seeds: their first segment came just in time. Sending two together only when the site saw little slack left the same 2.

**Cost.** An overdue start is later by the time that one more segment takes. A start that is on time does not wait, so it can still stall if its link brings the second segment too late.

**Tests.** `ShortOfCpuStoriesTest.ofTwiceTooManyViewersThoseThatFitPlayAndTheRestWait` now allows no stall, where it allowed a tenth. Also `ShortOfCpuTest` and `StrainedSitesTest`.
