# Keeping a showing in step

**Problem.** Viewers should be within 100 ms of each other, whatever their clocks say, and no two nodes' clocks need agree either.

## The choice

- **One origin's clock is the showing's.** Sites already followed the origins' clocks for tickets, but ignored the time that a reading travels, which is up to 150 ms.
- **Bounds, not averages.** Each exchange bounds an offset on both sides. `ClockOffset` keeps the tightest bounds, widens them by 200 parts in a million, and begins anew at a contradiction. A full buffer delays most beats, and one quick beat outweighs them all. The same class serves from origin to site and from site to player.
- **The first exchange is lopsided.** It spans the whole dial: five trips before the site reads its clock, and one after. Its middle put a player a round trip ahead, which on [separate machines](peak.md) reached 0.2 s, and made a latecomer skip segments that would have come in time. While its upper bound is a dial's, a player takes a sixth of the span, and [never over 100 ms](bugs/second-dial-puts-viewer-ahead.md).
- **No new exchange.** Beats already echo bids with both times, so the site adds only the start on its own clock.
- **Small errors change the pace by 5%.** Further ahead than 250 ms, a player [holds its picture](bugs/showing-goes-back.md). Further behind it jumps, but only once the buffer reaches the others, since a slow link that seeks after each stall would never play. In its first two seconds of play it jumps from 50 ms. Before that rule, a start that was 215 ms late stayed over 50 ms behind for 100 frames, and one that was 265 ms late for one. The worst 0.5% of frames in `ShowingStoryTest` were then 10 to 56 ms behind over six seeds, and are now 7 to 13.
- **A showing never changes,** because its tickets hold its times, and those also decide how long keys and revocations are kept.
- **An early player sleeps for as long as the site says,** so its own clock does not matter there either.

## Measured

`ShowingStoryTest` simulates 60 routed players on Wi-Fi with dropouts, with round trips of 10 to 200 ms and up to 1% loss. Half come late, and a site crashes. In one run, all 32,966 frames lay between 5.9 ms behind the true time and 1.2 ms ahead of it. Its sites know the start exactly, and its paths are symmetric.

`BrowserFrontDoorIT` requires that a Java player, and Chromium with a clock that is two hours off, come within 50 ms on real processes.

**Limits.** A path that is slower one way puts a player off by half the difference. While the showing's origin is down, sites drift apart as their quartz does.
