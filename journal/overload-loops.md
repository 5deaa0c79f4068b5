# Overload that outlasts its cause

**Problem.** Two full sites whose networks carried half their links never recovered from an outage of 8 s. That rate is nearly twice what their base layers need, and viewers had sharp tiles before. Minutes later most still stalled.

The simulator showed the same, and also after a rolling restart, a cold start and a lost region. Each site of 20 viewers then held 36 to 40 sessions.

## The loop

1. A player with under 2 s in hand asks a second site, and keeps it until it has 2.5 s. Both send the same segments.
2. The second site admits it, since 40 base layers fit the link's stated rate.
3. The copies take what would refill the buffers, so nobody reaches 2.5 s.
4. A site that is short serves the emptiest buffer first, which keeps everybody equally short.

Each step is right for one viewer with one bad site. Together they hold the load at twice the crowd.

## Options

A site counts as *behind* while its base layers take over 60% of the rate that it measures, and a quarter of its viewers have under 2 s in hand. Three things could follow, and each was switched off by itself.

- **Refuse** a viewer whom a well site serves, and one past 90% of the measured rate while a neighbor has places.
- **Dismiss** sessions that do not bid here, and that a well site serves.
- **Shed** the newest viewers, after 2 s above 90%, as far as the neighbors have room.

These are sites of 20 viewers on 45 to 50% of their links, at a byte scale of 0.1, with seed 5. Each cell is the viewer-seconds stalled in 60 or 70 s. That includes the outage or crash itself, which no rule can help. A star marks a run that still stalled at its end.

| | Outage of 8 s | Rolling restart | Cold start | Lost region |
|---|---|---|---|---|
| Before | 96* | 531* | 851* | 1,481* |
| All three | 38 | 9 | 324 | 0 |
| Without refusing | 38 | 0 | 237 | 192 |
| Without dismissing | 40 | 0 | 264 | 0 |
| Without shedding | 38 | 24 | 324 | 0 |

So refusing or dismissing ends the loop, and one of them is enough. Refusing alone was then played with seeds 6 and 7, in ten runs. It stalled for 918 viewer-seconds in all, against 941 for all three. Its last stall was at most 5.5 s after the cause, against 11.2 s.

**Refusing alone is kept.** It takes nothing from a viewer who has been admitted, so a wrong measure costs at most a second source. Copies that were admitted before the site knew of its shortage end by themselves, since their players soon fail over or let go.

It also needs nothing of the player, so it protects a site from old clients and other people's.

## Wrong guesses

- **"Admit by the measured rate, and nothing else."** Copies then fill the site to 90%, and the tenth that is left needs 25 s to refill a buffer. They must stop far earlier than viewers who have no other site.
- **"The measure can be trusted."** It grows back while the network is idle, so after an outage it says that the link is whole. In the rush that follows it fell to 0.20 of a link that carried 0.36. So it never refuses a viewer who has nowhere else to go.
- **"An overfull site must shed."** One run had ended with 38 viewers at one site and 2 at the other, all fed too slowly and too steadily to ask elsewhere. With refusals that did not come back in 12 runs that were built for it, and shedding changed their stalls by under a tenth.

## Other loops that were looked for

| Overload | Result |
|---|---|
| An outage of 30 or 55 s on half the links | Stalls end after 2 and 3 s, and the picture is back after 20 |
| An outage of 8 s at two such sites of 120 viewers | Stalls end after 2 s |
| The same at five sites on their whole links | Stalls ended after 4 s, and end after 1 |
| The same at a byte scale of 0.01, where base layers take 55% of the link | Stalls ended after 10 s, and end after 8. The picture needed over 40 s, and needs about 30 |
| The same at two sites of 300 viewers on one core each | Stalls end after 3 s, and the picture is back after 25 |
| The same at a lone site | It has no second source, and recovered before |
| A region that is lost for 35 s, while its viewers do not fit the others | Stalls end 3 to 6 s after it is back |
| A cold start behind origins of 15 Mbps, with six shows | Stalls end after 4 s |

On real processes, the first case now has no stall from 2 s after the outage. Its sharp bytes are at 80% of their former rate between 12 and 22 s after it.

## What is left

- Where base layers need over 80% of what the network carries, buffers refill slowly. In eight runs stalls ended 3 to 9 s after the outage, but one had a stall of 1 s after 24 s, and sharp tiles took over 30 s.
- At a byte scale of 0.1, that cold start behind narrow origins [does not recover](bugs/cold-start-behind-narrow-origins-stays-stalled.md), with or without the rule.

**Test.** `OverloadStoriesTest`.
