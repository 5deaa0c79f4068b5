# A viewer that is moving to a site which crashes can get no base layer for over 3 s (open)

**Found by** random schedules from seed 3,100,000,000, with mirrored sites. They are `scenarios/schedules/3100000358.json` and `3100001454.json`. Each fails in its own draw of chance and in none of seven others, at commit `8cfa4b6f`.

**How it shows.** The viewer has just been welcomed by the site that it is moving to, which then crashes. It plays on at its present site, with seven seconds or more in hand, and never stalls. But its next base layer comes 3.1 and 3.4 s after the crash, which breaks promise 5.

**Cause,** from the records and not from a trace. A site feeds every viewer at least every 2 s only after it has seen a neighbor fail. In one schedule the neighbor had already been cut off for seconds, and in the other it was back within half a second.

**Not tried.** A site could keep that pace for every viewer whom it is handing over. To keep it for all, at all times, [was tried before](second-source-resumes-late.md).

**Test.** `UnnoticedCrashTest`, expected to fail. It plays up to 32 draws of both, since a change of the draws can hide any one. That once hid all, though 2 of 260 draws of the first schedule still failed. To find one again: `lumen simulate --schedules scenarios/schedules/3100000358.json --mirrored --draws 260`.
