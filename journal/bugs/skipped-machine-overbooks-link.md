# A skipped machine overbooked its site's link (fixed)

**Found by** an independent model tester. A site shrank to one machine after a backup. The other nodes were restored and started with `--skip-silent`, while that machine ran on and reached only the second group of registrars. Grants reached 132% of the link. The manual named the same limit for a false `--stopped`.

**The cause.** The restored map gave the sibling half of the link, the skipped machine kept all of it, and seats know nothing of the log.

**The fix.** The log fences every machine that it goes on without, and registrars give that one no seats. Its siblings grant, and `map apply` confirms, only once every group holds the fence. See [the decision](../positions-and-fences.md).

**Cost.**
- Each registrar reads the log every 1.26 s, and has a small file.
- After a skip, siblings send only the base layer for two such periods. While most of a group is down, that lasts until the operator names it with `--stopped`.
- A skipped machine that runs has no sharp tiles until it follows the log again, even if it is alone at its site. One that returns gets seats up to about 2 s later.
- Fences are a new part of the log, so there are none before the gate.

**Test.** `FenceFaultsTest` plays edits, skips and false words through the real log. `MapApplyTest.aMachineThatIsTakenForStoppedIsFencedInEveryGroupBeforeItsShareIsGivenAway` has real registrars, `FenceKeeperTest` their files, and `SeatStoriesTest` real grants.
