# A viewer stalls in mid-play while nearly all machines of a fleet fail by turns (open)

**Found by** [random schedules](../base-mirror.md#fresh-schedules-on-release-070) with mirrored sites. They are `scenarios/schedules/3400001638.json` and `3400001502.json`, with 16 and 15 machines of which one is sound. The stalls last 0.1 to 0.2 s.

**Cause,** from the records and not from a trace.

- In the first, a newcomer reaches two machines that are each paused for three quarters of the time. Between them they bring about a segment a second, so its buffer never grows. Each delivers often enough to be waited for, and the player dials few others or none, though its budget allows it.
- In the second, a viewer with under 4 s in hand dials seven machines at once. The first to welcome it is cut off just afterwards, and the player has hung up on the others, the sound one among them. Its budget then allows one or two dials a second, and the next five go to machines that fail too.

**Not tried.** A player could go on dialing while its buffer stays under a second, whoever feeds it, and keep its other dials until a whole segment has come. Both add dials when sites are short of CPU, which [has fed a storm](../failover.md) before. A staged case of five sites, four of which flap in the same way, showed no stall in three seeds.

**Test.** `FlappingSitesTest`, expected to fail. On later code the first schedule fails in one of twelve draws, and the second in none of twelve.
