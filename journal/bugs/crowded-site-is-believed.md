# A player waited for a site that had lost its fetch

**Found by** the project's random schedules. Of the 800 tame ones from seed 91,000,000, 22 missed a deadline, most of them on clean links and fast cores.

**Cause.** A site says that its sources are crowded so that players do not fetch the same bytes through a second one. It said so whenever sharp tiles had queued, and also when a short cut had swallowed its requests. Players believed it until they stalled, with standbys at hand.

**Fix.** Only a backlog of base layers now counts as crowded, which left 7 of the 22. And a player stops believing it when the slack is down to a round trip and 750 ms, which left 1, on a core that is 138 times slower. A viewer that has stalled believes it again, so that a collapse gets no more load.

Afterwards 3 of 225 fresh stormy schedules missed a deadline, from seed 91,002,000. Before, 16 of 400 had.
With [padding](../first-flight.md) too, 5 of the 500 tame ones from seed 92,000,000 missed one deadline each, by 40 to 176 ms. They were not traced: 92,000,050, 92,000,430, 92,000,838, 92,000,916 and 92,000,922. Three have clean links, and 92,000,838 is in mid-play.

**Tests.** Three vectors in `hedge-vectors.json`, for both players.
After later changes only 92,000,050 still failed, with no fix aimed at the others. Six draws of 92,000,838 gave three late starts and no miss in mid-play, so no test shows that one.
At commit `a2b99dc8`, 3 of the 500 tame schedules from seed 97,000,000 missed one deadline each, by 113 to 359 ms: 97,000,374, 97,000,590 and 97,000,594. They and 92,000,050 are [late starts](fault-in-first-seconds.md#ten-thousand-with-shards-and-machines).
