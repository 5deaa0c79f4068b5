# A newcomer's first second of a film can be at the lowest sharp level (open)

**Found by** the project's [last measurement of the films](../half-the-link.md#what-is-left), and earlier on [slow links](../own-links.md#two-faults-in-the-timing-of-a-lot).

**How it shows.** At a full site that plays the choir, about three viewers in ten saw one of their first two segments at level 1, with 38 to 41 dB among others of 46. Their links had 27 to 200 Mbps. Those segments are 44% of the run's worst 1% of frames. No later segment is affected.

**Cause.** Until a link has been measured, the site takes it for the slowest that carries the base layer. A lot that is weighed then gets the reserve of that link, and its first sale fixes the reserve for the rest of the segment, although the link is known by then.
The synthetic show did not show it in a run of 40 viewers. Its base layer is about four times as large, so its slowest link is faster, and is probably measured sooner.

## What was tried

| Option | The choir's worst 1% of frames | Tests |
|---|---|---|
| As it is | 40.28 | |
| Set the reserve anew whenever the link has proved 1.5 times as fast | 42.08 | `LateStartsTest.startsThatChanceDecidesShouldNeverBeLate` fails: schedule 4009728 is late in 6 of 16 draws, and may be in 5. The other tests were stopped there |
| Weigh a lot again at its first sale, if the link has proved 1.5 times as fast | [On all films](../half-the-link.md#what-is-left) | The same failure. In `norShouldTheyBehindOriginsThatStateNoRate`, draw 13 also stalls. `NarrowNetworkTest` passes, and the others were not run |

The figures are of one run of 100 recorded heads. The second form is a field in `Lot` for the rate at which `Appraiser.post` set the reserve, and one more condition on the call of `weigh` in `Seller.sell`.

**Why neither is in the product.** Both tests pass without them. Sharp tiles that leave sooner change which packets meet a schedule's dropouts, and schedule 4009728 was [late in 24 of 64 draws](../own-links.md#on-films-that-nothing-was-tuned-on) with and without another such change. So the failures are probably chance, but they were not traced.
Draw 13 is the stall that [another change](../first-fill.md#options) met, a crash beside a site of one slow core. Mend that and the [late starts](fault-in-first-seconds.md) first. To apply the fix only to small base layers would pass these tests, whose shows are synthetic, and would leave it untested under faults.

**Test.** `AuctionTest.aLinkThatProvesFastBetweenABidAndItsSaleIsSoldTheTopLevel`, which is expected to fail. It passes with the second form.
