# Tests that were replaced for version 0.6.0

**Problem.** The control log, the cache's redesign and the new test runner changed or deleted over a hundred tests. A rewritten test can pass because it asks less. So a model that had not written the changes read the difference from 0.5.0 of every test, scenario and checker, and broke the product on purpose.

## What was replaced, and why

| Tests of | Why they changed | What holds their promise |
|---|---|---|
| Gossip, receipts, dated sales and recalled clocks | The mechanisms are gone | `AccessTest`, `LaggingOriginTest`, `OldAccessMergeTest`, `LogStoriesTest` |
| Stamps and removal flags | The catalogue is in the log | `UnseenCopyTest`, `RepublishIT`, `OddBucketIT`, `ShowCatalogueTest` |
| Fetch lanes | One queue and a window replace them | `FetchQueueTest`, `FillWindowTest` |
| Counts of viewers on real processes | They depended on timing | `CrashCountsTest` counts in the simulator, and `CrashedSite` checks a real run against its record |
| Nodes older than 0.5.0 beside new ones | That code is gone | Nothing. Their stored data is still tested |

Of the eleven expected failures for lost data and wrong answers, two pass as they were, or stricter. Eight became tests of the new mechanism or of its refusal. The eleventh, [two players at sites that nothing connects](bugs/cut-off-sites-play-one-link.md), is not fixed: it is a stated limit, and its test now checks only that no grant is given twice.

## Breaking the product

Each of fourteen faults was put into the product, such as a site that trusts its saved clocks after a reboot, a store that joins two histories, and a bucket's prefix that is used again. The tests named for them caught twelve. The other two:

- A sale that skipped its read of the log passed both tests that stand for "a ticket sold after a revocation works", since the origin had the revocation anyway. Only the test with two members down noticed. `LaggingOriginTest` now holds the revocation back.
- A `publish` that asked no site passed, since the test's site followed the log. `RepublishIT` now has one that does not.

## What reading found

- Three tests let a site admit a revoked ticket while it caught up. They no longer do, and it does not.
- The fuzzer's check of a show's date could not fail. Restored, it found that the latest possible date made the next `publish` throw. Such a date now counts as damaged.
- The upgrade's test counted one revocation, without asking whose. It now has that viewer refused.
- The new cache had slowed a viewer whose far origin is dead, and the test's limit had gone from 180 to 650 ms. A seed that passed had been filed under a known bug. The cache was mended, and both are as they were.
- Regional faults had replaced a sixth of the 200 random schedules. They now run beside them.
- No test asked the log's feed for a credential, or checked that the new queue lets go of a fetch. Both have one.

**What is weaker.** `unpublish` no longer reads storage itself, so a copy that no origin ever saw is kept off sale and named, not deleted. A site that has not heard of a show's return sends new tickets on, where it admitted them. The demo's test on real processes asks only that somebody failed over. No test in the suite sets a whole node's clock wrong across a revocation: the history check does, and is run by hand.

## The simulator and the runner

The origins' figures agree with sums made by hand. Three like sites took 3.0 copies, and warm ones nothing. Two full links of 4 Mbps sent 18.45 MB of a possible 18.6. A site that was cut off got no more once it had given up. A neighbor that served base layers sent 3.8 MB more. A real run differs in one way: it counts an abandoned answer whole.

Every test method in the source had a result in a full run. The runner failed, as it should, on a failed property or architecture rule, a failed tear-down, a test that ends its JVM with 0 and, with `--ci`, a skip.

## A second check, of the changes since c716f50a

This check is model-made too, by a model that wrote none of the changes. It read them and replayed schedules, but did not break the product on purpose.

| Change | Verdict |
|---|---|
| Random schedules' narrow origins stated no rate if `seed / 2` was odd, a rule chosen after seed 73,004,184 had failed without one | **Weaker, and undone.** That bit also makes a schedule stormy, so no calm one lacked the rate and no stormy one had it. It is drawn by chance again. That failure, a third segment 0.12 s late, was never traced. It is in none of 16 draws now, which `LateStartsTest` plays |
| `LateStartsTest` allowed 28 late starts for 26, and played seed 4,008,206 four times for 16 | **Weaker, and restored.** Six seeds now share the 26, and have 16 |
| It knew a start by its segments' numbers | **Weaker, and restored.** That also passed a stall after a seek back. The rule by time can wrongly refuse a second segment that an excused wait has put off, but no draw has one now |
| The checks of who may ask a site for tiles, and of bad lists of tiles, left `EdgeServerTest` | **Weaker, and restored.** `PeersTest` tried certificates on the control lane only, and now tries both |
| `ShardsTest` lost the count of shards | Their threshold has a test again. Their number, which is that of the serving threads, has none |
| The checker lets a viewer of a showing start 100 ms late, and catch up | Accepted. Other viewers are judged as before, and the stall still counts. A showing's first base layer may also come 50 ms late, which is more than the clocks call for |
| `SendQueueTest` allows 1.01 of the link | Accepted. One answer may be 0.012, another test holds the link's limit, and the lower bound rose |
| `FetchingTest` and `PeerDeskTest` answer samples at once | Accepted. The rig's samples contradicted its answers, and no assertion changed |
| `FailoverTest`, `StandbyTest` and the deleted `OlderSitesTest` | Accepted, since the code for sites that cannot hedge is gone. A standby that welcomes unasked is no longer closed |
| `DashboardIT`'s firework got four cores after it failed on two | Accepted, though it is easier: it judges the page, and no assertion changed. Why that run was starved is not known |
| `FetchQueueTest`, `FillWindowTest`, `SteeringTest` and the rest | As strict, or changed with their mechanism |

## A third check, of the changes since 61c8b74d

This check is model-made too, by a model that wrote none of the changes. It read every changed test. None was deleted, and no seed changed.

| Change | Verdict |
|---|---|
| `RunIT` crashes the steering run's host once its guests have seats, and runs for 30 s, not 11 | **Weaker, and accepted.** Steering may take 25 s where it had 7, and the crash no longer meets a move. A host that is short of CPU rightly takes guests late, and `CrashCountsTest` keeps the old times in the simulator. The exit status is no loss, since "Every promise held." implies 0 |
| `BrowserViewerIT` freezes a site until the page has left it, not for 1.5 s, and warms the standbys first | **Weaker, and restored.** It passed with a page that ignored its standby's word, since blame moves the page after 1.5 s too. The freeze lasts 1.5 s again. The warming and the wait for a site that is not short of CPU stay |
| `LateStartsTest` expects failure | As strict. The old bounds come first, and fail with another message |
| `WaitingViewersTest` frees places by a rest, not by a closed socket | Accepted. A closed socket keeps its place for 5 s, and two new tests hold that from both sides |
| `BrowserFrontDoorIT` repeats a request with `starts`, not `in_s` | Accepted, though it is a narrower promise: a storefront can no longer repeat one with `in_s` |
| `ShowingClockTest`, `ShowCatalogueTest`, `MapEditionTest`, `RouterTest`, `LinkLeaseTest` and `ConversionsTest` expect other results | As exact. The behavior was meant to change |
| `TraceStoresIT` starts the log for a delete by id, `WarmIT` cancels an order before it deletes files, and `BrowserPageIT` sets the device's clock fast too | Accepted. Each needs that to reach the same assertions |
| The rest | As strict, or stricter |

## Tests that had been weakened before 0.6.0

| Test | Outcome |
|---|---|
| The checker let a showing's playhead start 100 ms late | **Restored** to 50 ms |
| It lets a showing's viewer jump forward | Kept. To catch up is what a showing asks, the order holds, and each jump needs a stall, which is judged |
| `SteeringStoriesTest` allowed 9 to 12 moves for 9 to 10 | Replaced. The old bound forbade the sixth of twelve viewers to move, although that makes two like sites even. It then allowed five or six guests, all but one of whom must go home, and no other move; for five that is the old bound. In one unsteered pair, the even split had a mean 0.04 dB higher and a worst 5% 0.13 dB lower. It has since been made exact, with six guests and eleven moves |
| `RivalSessionsTest` lets two players have the base layer at sites that hear nobody | Kept. [No system can pass the old test](bugs/cut-off-sites-play-one-link.md) and keep promise 3 |
| No test set a node's clock wrong across a revocation | **Restored,** as `WrongClocksIT` |

## A fourth check, of the changes from ee9d6433 to b9aa7bfe

This check is model-made too, by a model that wrote none of the changes. It read every changed test, and ran four in their stricter or older form, once each. No seed changed.

| Change | Verdict |
|---|---|
| `MapApplyTest` took any place for the one that a moved site has left | **Weaker, and restored.** It must be the old address. That it is named only once the site has started is accepted, since the site now notes it |
| `LostTicketStoriesTest` notes an unsure start before a lost ticket of 0.6.0 must end | **Weaker, and restored** once the product was mended. After [a restore under registrars of 0.6.0](bugs/old-origin-sells-dead-tickets.md), `revoke` had missed that ticket |
| `BrowserVideoIT` and `StereoShowIT` have four cores, not two | **Easier, and accepted,** since they judge the viewer's own decoding and drawing. On two cores of a busy machine `StereoShowIT` passed in H.264. It failed in AV1, before the crash: the sample's first frame was blank in the middle, probably from a late decoder |
| `DashboardNetworkIT` takes the lost site's count from the page, where it was 4 | **Weaker, and mended.** 4 fails by chance, but a count that was wrong alike in the row, the event and the badges passed. It must now agree with the players' own record |
| `BrowserMessagesIT` repeats a film of 1 s, and reloads once the page has noted the end | Accepted. The show still lasts 8 s, and no assertion changed. An earlier reload still plays only the last moment |
| `CommittedMapTest`, `MapApplyTest` and `TypedInputTest` wait through exceptions too | Slightly weaker, and later **restored**: any exception but a node's 503 fails the test at once |
| `ThroughOwnersTest` opens the show before the neighbor hangs | Rightly replaced. The old form no longer asks that neighbor for the base layer, and a new test has the catalog |
| `WholeSiteStoriesTest` gained a story and lost it | Rightly replaced, in `SiblingsViewersTest`. It still passed, so no failure was hidden |
| `LedgerTest` and `CrowdMapsTest` begin with chunks that a prefix had left out | Rightly replaced. The old set-up demanded [a bug](bugs/mistyped-prefix-ends-all-crowd-maps.md) |
| The checker's start of a showing, `SteeringStoriesTest`, `RestoreHistory`, `SphereTagsTest` and the rest | As strict, or stricter |

## From f5b14bdd to 6fe38c1a

Another model that wrote none of the changes read them, and ran nothing.

| Change | Verdict |
|---|---|
| `RehearsalTest` has the text of 0.6.0 again | **Weaker in effect,** since [the rehearsal waits](bugs/first-rehearsal-seats-nobody.md) for what it asserts |
| The campaign's plan `upkeep` is unchanged | **Easier in effect,** since [`warm` outlasts the crash](bugs/warm-gives-up-on-restart.md) |
| `LostTicketStoriesTest` notes an origin's return to 0.6.0 before the sale | **Weaker,** as the product is for 3 s. It no longer notes an unsure start, which is stricter |
| `LinkLeaseTest`'s silent machine moved to `WaitingViewersTest` | Slightly weaker, and later **restored** as `SiblingsViewersTest#aSilentMachinesBaseLayersTakeRoomOnlyBeyondItsFloor` |
| `DashboardNetworkIT`, `RunIT`, `SteeringStoriesTest`, `SecondFaultTest`, `InProcessCluster.soon`, the campaign's search of disks, and the rest | As strict, or stricter |

## From 7a763a88 on

Two other models that wrote none of the changes read them.

| Change | Verdict |
|---|---|
| `DashboardNetworkIT` lets fewer be taken in than were lost, by as many as were [away from home](bugs/dashboard-total-counts-mover-twice.md) at the lost site | The old form was wrong. The new one is the same where nobody is away, and catches a count that is too high. It is **weaker** otherwise: the record cannot tell a viewer who goes home at the cut from one who flees there |
| `AccessTest` [waits for the site's link](bugs/access-test-comes-before-the-link.md) | The old form raced, and the assertions are as strict. The manual had left that wait out, and now states it |
| `OverbookedLinkTest`, `ControlLogIT` and `RestoredFoldersTest` | As strict, or stricter |
