# A switch of cameras can stall, or put off the end of a refunded viewing

**Found by** the shop check's story `terms`, which switches cameras through a refund and a site's crash.

**The stall.** A switch that ended within 30 ms of a segment's end stalled, for 2.6 ms in that run, and the viewing's record counted it. The switch waited until the new camera's next segment had arrived, and not until it could be displayed. It now waits for that, as [preparing](prepared-player-stalls-at-start.md) does.

**The refund.** A player stops when all sites have refused its ticket, or 3 s after the first did. With one site down it went by the 3 s, and each switch began that count anew. So a viewer who kept switching played to the end of its buffer, 10.4 s after the refund. No site had sent it anything more.

A refusal of the ticket now outlasts a switch, unless a site is serving the player then. Without that exception, one stale site's refusal could end a good viewing in the gap of a switch.

**Tests.** In `CamerasTest`: `aSwitchJustBeforeASegmentsEndIsNoStall`, `switchesDoNotPutOffTheEndOfARevokedViewingWhileASiteIsSilent` and the one after it.
