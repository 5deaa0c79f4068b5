# An origin's time

**Problem.** A showing went by the wall clock of the origin that scheduled it. When that one clock slipped three minutes ahead for 10 s, every viewer skipped 181 s and then stood still until the showing caught up. The same slip expired every fresh ticket. Four earlier fixes ([1](bugs/clock-slip-ends-showing.md), [2](bugs/showing-goes-back.md), [3](bugs/showing-tickets-on-wrong-clock.md), [4](bugs/restarted-site-runs-showing-ahead.md)) had each taught the players or the sites to bear one form of it. And a site that had heard no origin judged a pass's end by its own clock.

## Options

All but the last were rejected on paper.

| Option | Why not |
|---|---|
| Every node takes the median of the clocks that it hears | Clocks may be minutes apart. Two sites that hear different nodes would then play a showing minutes apart |
| The median of the origins | A usual cluster has two, and neither outvotes the other |
| The median of origins and registrars | An origin often shares a machine with a registrar, whose clock then has two votes. With many origins down, there is no majority though sales work |
| Follow the median all the time | One slip moves it to the next clock, by as much as the honest ones are apart |
| Only the monotonic clock, from the origin's start | A machine often boots with a wrong clock, and would keep it |
| Commit the time to the log | A reading is worth something only as it arrives |
| **The registrars set each origin's clock, which then runs on by itself** | Chosen |

A sale needs two registrars anyway, so they add no new way to fail. Sites and players are unchanged: they follow one origin, so they agree to a few milliseconds however far apart the wall clocks are.

## The rule

`SteadyClock` starts at the middle of the three registrars' clocks, or of two and the origin's own. It is set again only when two registrars agree within a second and both are over 50 ms to one side of it. A step of over 250 ms waits until none of the origin's showings plays. That last rule is for a cluster on one machine, where all three votes are one clock.

A site that has heard no origin asks the registrars, and judges passes by their time. It does not take tickets by it: after a power cut all clocks may have lost time, and [an expired ticket would play](bugs/all-clocks-behind-admit-expired-ticket.md). A pass lasts 36 hours, and to refuse all of them would break promise 5. A site that has caught up has reached two registrars or a node that knows the time, so no pass that played before is refused now.

## What is left

- Two registrars with the same wrong time set a wrong time. Before, only the origins' clocks had to be right.
- An origin that always has a showing under way is never corrected by more than 250 ms.
- If the only origin restarts amid a showing, it takes the registrars' time anew. That moves the showing only if their time has changed since.

## Measured

| Test | Before | After |
|---|---|---|
| The showing's origin slips 180 s for 10 s, on real processes | Viewers skip 181 s | None of four skipped or stood still, in one run |
