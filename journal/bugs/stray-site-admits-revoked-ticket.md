# `revoke` exited with 0 while a running site admitted the ticket (fixed)

**Found by** an independent model tester of restores. A site was added after the backup, and ran on while the others were restored. One trace store was late, so `status` asked for `--skip-silent`, and nothing ever named the site.

**The cause.** The rule for starting stopped at the first silent node on the map, the rebuild's report left such *strays* out, and commands asked only the nodes on the map.

**The fix.** Both messages name strays. Every command that speaks for all nodes, and every refund, also asks the registrars who knocks, and leaves a doubt while anybody does.

**The same mistake elsewhere.** Three checks compared a node's bare index with the log's, and a restored log uses indexes again. They were found by reading:

| Check | Could |
|---|---|
| A node's confirmation of a revocation, an unpublishing or a cancel | Come from a node that was paused on a lost branch |
| `map apply`, before it lets shares rise | Count such a node as having the map |
| `keys retire-tickets` | Take an origin in another generation of the same or a higher number for up to date |

Each now compares epochs too. A node of 0.7.0 still confirms by its index alone.

**Cost.** A command asks the registrars up to three more questions. Backups and exports of traces also refuse while a node runs off the map.

**Test.** `HandBackStoriesTest.aRunningNodeThatTheRestoredMapLacksIsNamedBesideASilentOne`, `MapApplyTest.aRevocationIsInDoubtWhileASiteRunsOffTheMap`, `CouriersTest.aNodeThatRunsOffTheMapLeavesADoubt` and `AccessClientTest`. The check of `map apply` has no test of its own.
