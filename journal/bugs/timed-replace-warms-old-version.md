# `warm TITLE --replace --at` orders the old version and refuses the one on sale

**Found by** an independent model tester of the operator's tools.

**How it showed.** On a disk for one show, a title was warm and had a ticket. A new version was published, and ordered with `--replace --at`. The command ordered the old version, refused the new one, and exited with 3 and the advice to add `--replace`. With `--no-wait` in place of `--at`, the new one arrives.

**Cause,** by reading. `WarmCommand` orders the newest version last so that it wins, but with `--at` all have the same `WarmOrder.sinceMs`, and the tie goes to the old one.

**Fix.** Of two orders to replace that begin together, the one given last wins, and the other is listed as replaced.

**Other ways.** The command could have set its versions a millisecond apart, but two commands with one `--at` would still tie.

**Test.** `WarmPlanTest.ofTwoOrdersToReplaceAtOneTimeTheOneGivenLastWins`.
