# A site holds more than its capacity beside a neighbor that is short of CPU

**Found by** an independent model tester of sites of several machines, on real processes that shared two cores.

**How it shows.** A site of three machines has a capacity of 20, and its neighbor has 60 places. 54 viewers come, two a second. Ten seconds after the last, the site holds 25 to 29. On four idle cores it does not happen. No viewer stalls for it, since the site stays within its AT MOST.

**Cause.** A newcomer whom the site refuses dials the neighbor. That is slow to answer, so with its start 1.3 s away the player comes back as a last resort. The site serves it, as it must serve a viewer whose path to the neighbor is broken. While the neighbor is short of CPU it offers no room to newcomers, so such a viewer counts as stranded. It used to stay until the neighbor had had room for 30 s without a break, and 10 s more. Steering could also move it to a sibling, which took it for a resident.

**Partly fixed.** A stranded viewer is asked to move once a neighbor has had room for 5 s, and is not steered to a sibling. In the one run that was watched for longer, the site held 26 after 10 s and 20 after 25 s.

**Open.** After 10 s it held 27, 25 and 26 in three runs. With [the ledger](../one-ledger-of-places.md) alone it held 23, 25 and 23, on a machine whose other load differed. So that figure has not improved.

| Not done | Why |
|---|---|
| Refuse a last resort while a well neighbor has places | It strands the audience of a neighbor that cannot be reached |
| Refuse a newcomer's first such ask | It makes starts late, for the sake of sharper tiles |
| Send viewers on to a neighbor that is short of CPU | Each costs it a handshake, and two such sites would send them to each other |

**Cost.** A stranded viewer may move once more, without a stall.

**Tests.** `ClaimsTest.theyAreSentOnAsFarAsANeighborHasHadPlacesForAWhile`. The one after it shows what is open.
