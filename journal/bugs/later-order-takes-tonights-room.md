# An order for a later day takes the room of tonight's, with status 0

**Found by** an independent model tester of the operator's tools.

**How it showed.** On a disk for one show, one was ordered with `--at`, and `--by` in an hour. Before it began, another was ordered with `--no-wait`, and `--by` in two days. Both commands exited with 0, and the first show was never fetched. With the second `--by` in two hours, the command exits with 3.

**Cause,** by reading. `Warmer.foresee` looks only at the moment of the new order's `--by`, when the first order has lapsed.

**Fix.** `WarmOutlook` plays the plans through until the new order lapses, with it and without it, and names each show that then lacks room when it is due. The command exits with 3, as the manual says. A command that waits had ignored the forecast, and now prints it as a warning.

**Other ways.** A look at each `--by` alone would say that tonight's show wins, since neither is warm yet. But the other begins first, and a warm show keeps its room. Setting room aside for orders that have not begun would block a disk for days.

**Cost.** Up to 1,000 plans for one forecast. It takes each show to arrive at once, so it may warn of a slow order that would in fact give way. That is why it never refuses an order.

**The last fix.** That was only a warning. Since [warming follows the log](../warming-from-the-log.md), room goes to the show that is wanted first, whichever is warm. So the later order gives way for the night, and is fetched again in time.

**Test.** `WarmPlanTest.anOrderForALaterDayGivesWayToTonightsAndHasItsRoomInTime`, and `WarmIT.anOrderForALaterDayGivesWayToTonightsAndNoneTakesAWarmShowsRoomUnasked`.
