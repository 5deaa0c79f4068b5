# Tests that were replaced, and who checked them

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

## Version 0.7.0

The redesign deleted or renamed about 220 of 2,746 test methods. Each change was read by an independent model reader, from `06140673` to `d0c3acac`, and no reader ran anything. For the browser's deleted tests, and those of the deleted exchange of deletes, mostly names were compared. No seed was changed, but the simulator's new draws give each seed other jitter and loss.

### What is still weaker

| Test or case | What it no longer holds |
|---|---|
| `LogRestoreFaultsTest` | After a merging rebuild, a ticket that was sold later may be refused, if its origin had missed a revocation. The exception was added because the hand-back does that. It is a stated limit |
| `StoriesTest.aViewerPausesPastItsLease…` | Grants may go on for 2 s of a pause, not 0.2 s. The old bound was wrong, since a paused picture is sharpened, and it stays on a link with room. But the new one was fitted to the failing run |
| `HeldCopiesTest.aCopyIsCheckedOnce…` | A half copy over a folder that the origin has checked before is sold. That now counts as damage |
| `WarmPlanTest.aWarmShowKeepsItsRoom…` | Only the command's refusal keeps that room, so a site that is silent at the order can lose it |
| `RouterTest`, `drained-machine-closes-site-to-router.py` | A machine that is down or drained leaves its places unused. The case needs a capacity of 40, not 20 |
| `WholeSiteStoriesTest` | A full site admits 12, 18 or 16 viewers, not 25. A parted one fills 41 or 54 of its 80 places, and needs a later crowd for the rest. Fixed shares cost that, and the counts are exact |
| Map edits in random schedules, `OverbookedLinkTest` | They set shares directly, so no edit can overbook a link there. `ShareFollowerTest` checks the sum of the shares under faults, but with no viewers and no grants |
| `DeletedShowsTest`, `TraceStoresIT` | A restore of an earlier release's backup exits with 3 where it decided by itself. Deletes and restores need the log |
| `RunIT`'s steering crash, eased for 0.6.1 | It still allows 25 s for 7. A new twin crashes the host amid a move, and `CrashCountsTest` holds the 7 s in virtual time |
| `BrowserViewerIT`'s frozen site, eased for 0.6.1 | It still waits until that site is not short of CPU |
| `BrowserViewerIT`'s balancer, eased for 0.6.1 | It still has warm neighbors and a small picture. Without them it failed one whole run of two: the page had left its first site early, and the rigged balancer kept it away. That is now rigged only once the page plays there, and the one move is counted from then |
| `TrialsTest`, schedule 1,082 | It is unchanged, but passes by chance. Three of its six draws fail, so it is also among `SecondFaultTest`'s expected failures |
| `power-cut-with-dead-registrar-darkens-fleet.py` | **It still fails.** Its copy runs `control rebuild --skip-silent`, which the case does not allow |

Two tests that are new in 0.7.0 were eased after they failed. `UntiledRivalIT` publishes 1 s of film, not 5. `DenialFaultsTest` takes a note to the operator for an unpublishing whose log had lost the publish, and begins anew once every disk is empty.

### Restored

| Test | What is back |
|---|---|
| `RehearsalTest`, the plan `upkeep` | The status at 1.5 s, and `warm` within 17 s. That plan has not been played since |
| `BrowserVideoIT`, `StereoShowIT` | Two cores. The first now encodes before its nodes start, and decodes each clip once for its check, after both steps had timed out |
| `BrowserViewerIT`, `DashboardNetworkIT`, `ClockExchangeTest` | The frozen site's cold neighbors and full picture; the exact count; a cold connection |
| `LostTicketStoriesTest` | A sale with no note of an origin's return. Also eight lost revocations, which had been lowered to seven |
| `HeldCopiesTest.aCopyThatBrokeOffIsNotHeld…` | The half copy before an origin's first start, once the product was mended |
| `ErasuresTest`, `TraceStoresIT`, `CommittedMapTest`, `ClockExchangeTest`, `HeldReportsTest` | Look-alike names, a count over two shows, `revoke` with an old file, a time after the first round, and a total that stands while a viewer dials again. Each had been dropped in the redesign |
| `DeleteWatchTest`'s 260,000 deletes | In `ErasuresTest` they reach a follower that runs, one that was down and one with an empty disk, in virtual time |
| Edits of a site's shares under faults | `ShareFollowerTest.alsoThroughCutsPausesCrashesAndOldDisks` plays them on the real log. All four seeds fail if a machine takes a share before it has caught up, and again if it ignores the confirmed map |

### Replaced or lapsed

| Old test or case | Successor | Verdict |
|---|---|---|
| `LinkLeaseTest`, `LinkLeaseChaosTest`, `slices.pml`, `SiblingsViewersTest` | `ShareFollowerTest`, `MapApplyTest`, a new `SiblingsViewersTest` | As strict on the link and places. The keeper and its lending lapse |
| The expected failures of a dead machine and of a copy in place | `aFullSiteSendsEveryBaseLayerBesideADeadMachine`, `aSecondCopyReplacesADamagedOne…` | No design could pass the old ones. These hold the narrower promises above |
| `BrowserRulesIT`, `BrowserReportsIT`, `BrowserShowingClockIT` | The Java player's tests, since the page runs it | The same stories. `BrowserConversationsIT` compared two players, and lapses |
| `RebuiltClusterTest`, `GroupChangesTest`, `RandomRestoresTest`, `RestoredFoldersTest`, `TraceBackupsTest`, `StoreProceduresIT` | The first four on the log, `RestoreVerdictTest`, sealed groups | As strict on loss. Which group hears which lapses |
| `BanReceiptsTest`, `DeletesListingTest`, `MembershipCheckTest`, `NotedTraceGroupsTest`, `LateShowDeleteTest`, `WarmedShowsTest`, `StaleDeadlineTest`, `CacheTrafficTest` | None | Lapse with their mechanisms |
| `OriginReleasesTest`, `CacheTakeoverTest`, and single tests of `BundleTest`, `AccessClientTest`, `LogReadinessTest`, `NeighborWatchTest`, `ServedCopyTest` and `DashboardFiguresIT` | None | Lapse with the programs and caches of 0.6.0 or earlier |
| `LogStoriesTest`, `LogRestoreStoriesTest`, `LogFileTest`, `ControlLogIT`, and the stories `lost-disks`, `lost-rack` and `restores` | The same, `DenialFaultsTest` | As strict. The log now starts by itself once every node answers |
| `UnseenCopyTest`, `RepublishIT`, `OddBucketIT`, `republished-show-is-unknown.py` | The same with `publish --keep`, `republished-show-returns-by-keep.py` | A change that the changelog states |
| `MapIT`, `MapApplyTest`, `MapEditionTest`, `rolling-upgrade.yaml` | The same with `map apply` and `upgrade finish` | As strict. A copied file no longer counts |
| `RunIT`'s check of viewings, `OddBucketIT`'s idle origin | A mean of frames, as the record has it; a wait of up to 13 s for the listing that follows a commit | The first is as strict, though its failure of 0.63 dB was not shown to have only that cause. The second was weaker with a longer wait, and is now bounded |
| `FleetStateTest`, `SphereTagsTest`, `LateTwinTest`, `LargeBucketTest`, most of `WarmIT` | The same | As strict, or stricter |

### The outside cases

The [release checks](release-checks-0.7.md) played every case. These needed another set-up, and were played as copies. No limit, load or seed changed. No case lapsed: the two that upgrade a live cluster of 0.5.0 still pass.

An independent model reader read the copies and their logs. It found `late-cancel-ends-next-showing`, `keepers-hiccup-blurs-whole-site` and `shows_kit` stricter, `missed-unpublish-no-alert` easier, and the rest as strict. The copies of `drained-machine-closes-site-to-router` and `republished-show-is-unknown`, named above, are easier too. Those three cases count as not passed.

| Case or shared module | What the copy does | Why |
|---|---|---|
| `show-delete-holds-up-purge`, `disk-error-exits-as-bad-input`, `second-purge-on-full-disk`, `restore-erases-own-viewers`, `restore-during-expiry-is-erased`, `backups-in-order-keep-deleted-show`, `half-saved-setting-expires-traces`, `restore-drops-show-for-earlier-delete` | Runs registrars beside the stores | Stores and `traces` commands need the control log |
| `moved-store-cannot-be-read`, `moved-store-votes-twice`, `second-dns-address` | Runs `map apply` after its edit | A copied file no longer changes the map |
| `late-cancel-ends-next-showing` | Delays the command with a firewall, not by addresses in a file. It also goes on after status 3, where the case ended with a pass | Commands go by the map |
| `missed-unpublish-no-alert` | Cuts the site off with a firewall. That copy **failed,** and then passed once it also scraped the registrars | Nodes go by the map. With no leader in sight, the alert rules take the log for down and say only that |
| `failed-show-delete-returns` | Holds the delete on its way to the registrars, not to the stores | A delete is a change of the log, so it can no longer reach only one store |
| `restore-skips-sites-added-by-map` | Does not wait for the stores before its restore, which is refused. It restores again after `control rebuild` | Stores are not ready without the log |
| `remembered-answers-fill-heap`, `many-revocations-crash-origin`, `contracts_kit` | Adds `format=2` to its calls of the log | The log refuses older programs |
| `keepers-hiccup-blurs-whole-site`, `renamed-site-overbooks-link`, `split-site-starves-machine`, `unleased-machine-keeps-viewers-blurred` | Reads no `keeper` or `leased` | Shares are fixed. The two edits are refused, which their cases allow |
| `repair-misses-folder-with-serial` | Does not need the damaged show to be listed before its repair | A show that cannot be played is off sale. This set-up failed on 0.6.1 too |
| `emptied-full-store-runs-on` | Empties subfolders too | A store keeps a copy of the log |
| `full-disk-cuts-frame`, `replaced-film-sticks` | Waits for the work files under their new names | They are now named by width and by mix |
| `operating_kit`, `video_kit` | Names a class in its new package; reads a `video3` manifest | The class moved, and films have a new format |
| `shows_kit` | Reads an extent's length, and counts a cut file as empty | The length replaced the mark `LDX1` |

## Damaged folders

| Old | Successor | Verdict |
|---|---|---|
| `HeldCopiesTest.aShowOnSaleIsNotCheckedAtAStartAndAChmodOrALostFileStopsNoSale` | `aShowOnSaleIsNotCheckedAtAStartOrAfterAChmod`, `aShowThatLosesSharpTilesIsNamedAndSoldAlsoAfterAChmodAndAStart` | Split in two. A lost file now causes a check, on purpose, so only a sound show is held to one check. The patrol's steps are not counted |

## B frames in turns

| Old | Successor | Verdict |
|---|---|---|
| `TileTurnsTest`, with tiles of P frames | The same cases on an earlier release's encoding, and five more with B frames | As strict |
| `DecodeScheduleTest`, in which each frame follows its slot's last | Each group does, and a B frame follows its group's others | The same check for groups of one |
| `HeadsetIT`, in which a clip's last frame is at 1.9 s | Its latest frame is | Frames are in decoding order |

## The short tick and the heap

| Old | Successor | Verdict |
|---|---|---|
| `SeatRushTest.fourHundredViewersEnterTheAuctionOverFourClearings` | `fourHundredViewersEnterTheAuctionOverATenthOfASecond` | As strict: 100 in each long tick, and 50 in each short one |
| `EdgeMemoryTest.theHeapFollowsTheAudienceAndItsIndexes` | `theUsualHeapFollowsTheAudienceAndLeavesRoomToGrow` | It tested the deleted `HeapTarget`. The limit of the heap is still asserted |
| `EdgeMemoryTest.aFullSizeEdgeWithAMachineOfItsOwnTouchesItsWholeHeapBeforeViewersCome` | `aFullSizeEdgeWithAMachineOfItsOwnTouchesItsUsualHeapBeforeViewersCome` | As strict: the same three cases, with exact sizes |

## A film's levels and sound

| Test | Change | Verdict |
|---|---|---|
| `EarlierEncodingTest.aRepeatedFilmsShowsOfBothEarlierReleasesAreMended` | Now `...OfEveryEarlierEncodingAreMended`, which mends three | Stricter |
| `UntiledRivalIT`, the rival's rate | 0.96 Mbps of picture in place of 1.02, since the sound takes more | The same tolerance |
| `SourcePictureTest.theLevelsKeepTheDetailUpTo8K` | New H.264 shows have one width | The old widths are still asserted for AV1 and for earlier encodings |

## Leaving a strained site

| Old | Successor | Verdict |
|---|---|---|
| `StandbyTest.aSiteThatHasSaidItIsStrainedIsNotLeftOnItsNeighborsWordAlone` | `aSiteThatHasSaidItIsStrainedIsLeftOnItsNeighborsWordOnlyAfterASecond` | The rule [has changed](bugs/strained-site-is-left-late.md). It pinned the move to 2.2 s within 20 ms, and now pins it to 1 s as closely |

## The auction's fake site

Its viewers now have the 30 ms of margin that every real session has. No assertion changed. Without that margin `AuctionTest.aViewerThatFillsItsOwnLinkIsStillServedAfterATurn` fails, since a segment is now sent with [less time to spare](own-links.md).

## The base layer's GOPs

| Old | Successor | Verdict |
|---|---|---|
| `VideoShowTest.everyTileIsItsPartOfTheFilmAtTheQualityThatTheIndexStates`, `HeadsetIT`'s test of a film's media | The same | As strict. The second segment's base layer is decoded after the first's, and held to the same PSNR |
| `HeadsetDecodersIT.threeDecodersGiveEachTilesOwnPixelsThroughTurnsSeeksAndACrash` | The same | As strict. Each base picture must equal that of the whole stored stream, in place of its own second's |
| `SimulatedGopsTest.aStartAtAGopsEndIsInTimeOnTheSlowestLink`, a known bug | `aStartAtTheEndOfTheLargestGopThatPublishMakesIsInTimeOnTheSlowestLink` | Its promise was a start in time at 1.6 Mbps, at the end of the largest GOP that `publish` makes. That is now 170 kB in place of 300, in three shapes, and a new test of `BaseGopsDecodingTest` holds `publish` to it. The class's other tests keep 300 kB |
| `EarlierEncodingTest.aRepeatedFilmsShowsOfEveryEarlierEncodingAreMended` | The same | Stricter: four earlier encodings in place of three |
| `LadderCalibrationTest`'s tests of where three levels lie, and of small films | The same | As strict. The bounds now hold the bytes of the show, and no longer those of a trial, which had hidden that level 3 lay under them. The widths at which levels become thorough follow the new levels |

## Three set-ups that were wrong

| Test | Change | Why |
|---|---|---|
| `UncertainErasTest.aDeleteCoversWhatWasRestoredDespiteAnEarlierOne` | It reads the show's generation from the log | It assumed the first delete's number, which is now random. What it asserts is unchanged |
| `RestoredFoldersTest.withoutTheLogStoresThatRestartAreReadyAndThoseOnCopiesAreNot` | It waits until all three stores have the last chunk | Once, a store on a copy was sure of its disk. By the code, it had been stopped before it had that chunk, so the copy was its true disk. What it asserts is unchanged |
| `RunIT.alsoWhenItDiesAmidTheirMoves` | `CrashedSite` counts a guest with an open connection among the crashed site's viewers | A guest whose move was slow was counted at neither site. That cause is a guess, and the bound is wider for it |

## The page as a mounted player

| Test | Change | Why |
|---|---|---|
| `BrowserVideoIT.soundAndPictureComeThoughAScriptFailsToLoadOnce`, `BrowserMessagesIT.aWorkerThatCannotLoadIsNamedAsTheCause`, `decoded-frames.js` | They know a worker by its name, not by its address | The workers come from blobs. What they assert is unchanged |
| `BrowserViewerIT.aProxyThatAnswersForADeadSiteFailsTooFewSocketsForChromiumToDelayTheNext` | 8 sockets, not 9 | Stricter. The ninth was for sites of 0.4.0 |
| `BrowserMessagesIT.aLinkNamesItsShowingsStartBeforeTheLobbyAndOffersAReplayAfterTheEnd` | During a replay it expects "You are watching a replay" | It asserted the wrong words, "This showing is over" during play |
| `BrowserRulesIT.theTraceThatAnEarlierReleaseLeftIsKeptUntilItIsSaved` | It drops the saved chunk with `dropChunk` | Chunks no longer pass through the notes of progress. What it asserts is unchanged |

## Seats without the first group

| Test | Change | Why |
|---|---|---|
| `MapChangeTest.theOldMapIsOutOfServiceBeforeTheNewOneGrants` | Its sites go by the first group, as they do until an upgrade ends. What it asserts is unchanged | After that the log keeps two lists apart, which `GroupFaultsTest` and `LostGroupTest` check. That rule can be overruled by a false `--stopped`, which the old one could not |

## A film's notes

| Old | Successor | Why |
|---|---|---|
| `ConversionsTest.soAreChaptersAndCoverArt`, and the line on a subtitle track in that class | `ConcertIT.aTicketForASongBringsOnlyThatSongsNotes` | They promised a warning that these are dropped. They are now kept, and the successor reads each from a site. It has a Matroska film only, where the old test also had an MP4 |
| `HttpTest.badRequestsAreToldTheCause`, its line of 5,000 bytes | The same, with 8,193 | A request line may now have 8,192 bytes, for a pass with many cameras |

## Reports, and tickets that are judged first

| Test | Change | Why |
|---|---|---|
| `ViewerPortTest`'s two tests with a ticket whose check hangs | They dial on another thread | The upgrade is now answered after the check. What they assert is unchanged |
| `OperatorTasksIT.eachCredentialDoesItsOwnJobAndNoOther`, `KeysTest.anExportHoldsJustWhatTheNodeNeeds` | They expect the credential for reports, which may read metrics | It is new. Every other expectation stands |
| `MonitoringIT` | Prometheus knows nodes by id, and `lumen_part_silent` need not exist before a part fails | That is so for `lumen_part_failing` too |

A second reader found these as strict, and did not see the line in `KeysTest`.

## Kept packs

| Test | Change | Why |
|---|---|---|
| `OddBucketIT.aSlowBucketGetsOneRequestForEachReadAndManyAtOnce` | Its 160 reads of one pack make exactly 161 requests, all at once | The origin also reads that pack whole, [to keep it](origin-bundles.md#in-front-of-a-bucket) |

## Slow decoders

| Old | Successor | Verdict |
|---|---|---|
| `SiteTest.aViewerThatAsksForItGetsTilesEarlyOnlyInAv1` | `aViewerThatAsksForItGetsTilesEarlyAndMoreSoInAv1` | As exact. H.264 is meant to come 50 ms early now |

## Credit for hard pictures

| Old | Successor | Verdict |
|---|---|---|
| `AuctionTest.aHardPictureGetsMoreThanAFairShareForGood` | None | It lapses with the division of payments by difficulty, which was never released |
| `AuctionTest.aFakerOnAHardPictureIsHeldToWhatThatPictureNeeds` | `aFakerOnAHardPictureIsHeldToAFairShare` | Stricter: 1.15 shares, not 2.3 |

## The coming view

| Old | Successor | Verdict |
|---|---|---|
| `DecodePlanTest.withRoomForThreeTilesThoseThatAreLookedAtAreBoughtAndDecoded` | The same | Stricter. It asks the schedule which three tiles it decodes, where it sorted their shares itself. The poses and the bound are the same |

## Handovers in a campaign

| Old | Successor | Verdict |
|---|---|---|
| The conformance judge `one_site`, which took a packet's least delay as 0 | The same, told the delay that the campaign's network adds each way | As strict: a pair that it cannot prove apart still fails. It could not decide a gap under the mean of two round trips, and so failed `upkeep` on 1 of 3,718 handovers. Its bounds are now a few ms wide, so it also proves more overlaps, and a delay that is too high fails as "no steady clock" |

## A second reading of the last changes

An independent model reader that wrote none of these read each. It ran only the tests that it then changed.

| Change | Verdict |
|---|---|
| `b5fee5af2`, the judge of handovers is told the delays | As strict. The delay line holds every packet for at least that long, in both directions, so the tighter bounds are true ones |
| `8f92fb005`, the checker's line `place` | As strict. A start that broke `order` now breaks `base_deadline`, and the line counts once, only for a place that the showing has not passed |
| `206e52226`, a piece's mark | No check changed. Three tests are new |
| `b4ee214e1`, the probe of the eyes | As strict. It passes over only the upload of a canvas, which holds no cells |
| `392101183`, `WrongClocksIT` loads libfaketime itself | As strict. If the library did not load, two of its tests would pass on true clocks, but the first measures the 20 minutes and would fail |
| `9ab2f28ec` and `0755d299e` | Stricter, as their rows above say |
| `ConcertIT` counts frames with `-fps_mode passthrough` | Stricter. The count is the same, and ffmpeg can no longer fill a gap with copies. It does not hold the first frame's time, which is late by the B frames' delay |
| `MonitoringIT`, each Prometheus has storage of its own | As strict. An earlier one's samples can no longer meet a wait |
| `UnnoticedCrashTest` played draws 137 to 168 in place of 0 to 31 | **Weaker, and restored.** It goes round all 260 until one fails, so a later change of the first draw, to 126, changes only their order |
| `c17f48bbd`, `NeighborWatchTest`'s site of 0.6.0 | It lapses with that release's form of reports. Its successor holds the answer to a site of 0.6.1 |
| `893563c69`, the shop check's search of a site's disk | As strict. It looks for every 16th base layer in place of the first, and must find one before it may miss them all |
| `CamerasIT` took any frame from 13 on for frame 15 after a seek, and 11 to 15 for 13 to 15 after a switch | **Weaker, and restored.** Chromium 156 showed frame 15 in each of 9 runs. Repeating it also found [a bug](bugs/plain-switch-shows-first-frame.md) |

The other rows of [What is still weaker](#what-is-still-weaker) stay. Most are promises that the product has narrowed, and three are waits on real processes, whose old form fails by chance. In `StoriesTest`'s pause the last grant comes at 7.98 s for a bound of 8. The record does not say which tile a grant brought, so no bound was found that is not fitted.

## Version 0.8.0

An independent model reader that wrote none of these changes read each one since `49abcb28`, up to `3648e0de`. It ran only the tests that it then changed, and no outside case. No seed was changed, and no old test gained or lost the mark of a known bug. Tests that only gained assertions, or follow a renamed method, are not listed.

### Still weaker in 0.8.0

The product does not pass the old form of these.

| Test | Why it changed | What it no longer holds |
|---|---|---|
| `ShowDeleteTest.aStoreThatMissedIt…` | Stores take [an erasure from the log alone](named-erasures.md) | A store that hears its peers but not the log erased a deleted show within 1 s. It now keeps the chunks, and gives them to a read that names no entry of the log. Checked again: they reach neither its peers nor an export |
| `RebuiltClusterTest.aReplacedDiskWithADelete…`, `Group.loseLog` | The log's restore now includes a rebuild, and the disk rejoins | The old story had no rebuild, and the disk had to keep apart. Played so, the disk reports no obstacle, but lacks a chunk that was saved after the restore. Replacing the other two disks in turn then lost that chunk. That takes a log that goes back unnoticed, as with machines' memory, which the manual forbids. What passes of that story is now `norDoesItIfTheLogHasGoneBackWithNoRebuild` |
| `BatchedLinkTest`, which is new | Four of its five links were changed with the fix | Two that had been dropped pass, and are back. One is marked as a known bug. The fourth, 2.2 Mbps in batches of 204.8 ms, had been dropped, and [stalls in mid-play](bugs/batched-slow-link-stalls-early.md). It is back as an expected failure |
| `RandomBranchesTest`, which is new | Its checker was changed twice after it had failed | It excuses [one open bug](bugs/lost-branch-outlives-delete.md), now no more widely than that |
| `LogRestoreFaultsTest`, `RestoreHistory` | Revocations that come back are dated | Stricter than in 0.7.0: after a merge it owes what every copy held, not nothing. It still excuses a refused later ticket in another generation, which is [an open bug](bugs/hand-back-after-second-rebuild.md), and before the gate. Only the new, wider test owes less after a skip |

### Restored in 0.8.0

| Test | What had become weaker | Now |
|---|---|---|
| `RandomBranchesTest`, on loss | It owed only a chunk's last copy, and sought that in a listing, which gives one copy of several. So a copy that was still on disk could count as restored away | It owes every saved copy, and asks the disks for each. Seeds 0 to 999 pass |
| `RandomBranchesTest`, on deletes | After any rebuild it excused every chunk that two stores had not held | It excuses none in a generation that the delete named |
| `RandomVersionsTest`, which is new | After seed 6565 it left out every correction whose result was on sale only in the other codec. In 1,500 seeds, 15 of those 16 had a film in common, which the catalogue does know | It leaves out only those with no film in common either. For those the model was wrong, and nothing is checked. Seeds 0 to 1,499 and 6,000 to 6,999 pass |
| `LedgerTest.aShowsDeleteThatIsRepeated…` | Its successor tests something else, so no test held that a repeated delete counts no later chunk | `TraceStoresIT` asserts both counts, at the route |
| `Group`, `ErasuresTest`, the fuzz target `erasures` | They were moved to the delete in two steps. That of 0.7 still runs until an upgrade ends, and lost its tests at stores, in snapshots, in hand-backs and in the fuzzer | Each plays it again. `IntakeTest`, `UploadsAndDeletesTest` and the random histories play only the new one |
| `CorrectionSourceTest.aCutOfTheLastRelease…` | A new class of the same name had overwritten it | It is `EarlierCutsTest`, unchanged |
| `StorefrontIT.theDashboardDrawsTheHeatMap` | A new look-up by id left the words that the look-up by title waits for | An unknown show comes before each |
| `RouterTest`, a drained or dead sibling | Its successor waited 8 s for 6 | 6 s. The count is as exact: the old one asserted the bug of unused places |
| `FormatGateTest.aNewLogBeginsPastTheGate…` | It asked only for the format of 0.7 | It asks for the newest |
| `PictureWatchTest.endlessSeeking…` | Its bound of 64 parts followed the product's constant | It is the manual's 256 |

### Changed in 0.8.0

| Test or case | Why it changed | Verdict |
|---|---|---|
| `TraceStoresIT.aShowsDeleteThatReachedOneStore…` | One store alone now refuses a delete | Stricter. The refused delete must erase nothing, and the repeat is still played |
| `TraceStoresIT.aRestoreIntoOtherStores…`, `UncertainErasTest.aDeleteCovers…` | A restore names a show that only this cluster has deleted, and exits with 3 | As strict. The same chunks must stay out |
| `RandomRestoresTest`, `DiskIdentityTest`, `RestoredFoldersTest`, `IntakeTest`, `UploadsAndDeletesTest`, the rest of `ShowDeleteTest` and `RebuiltClusterTest` | A delete has two steps, and generations are random | As strict. `Group` gives both steps the old 3 s |
| `RocksStorageTest`, `OlderProgramTest` | Disks and the log have a new format | As strict, and stricter: 0.7's calls must be refused too |
| `ReleasedFoldersIT` | It opens 0.7.0's folders, whose backup names its eras | Stricter. Older releases' expectations stand |
| `LogWorld` | A letter leaves only once a slow sync has ended | Stricter. It had left before the sync that it followed |
| `SimulatedDisk` | A history now keeps entries from before its snapshot in memory | As strict. It drops them, as the real file does |
| `RivalPlayersTest.itTriesEachSiteOnce…` | A superseded player goes on trying to save its trace | As exact. It counts the tries at 13 s and at 100 s, and allows none after a close |
| `AccessClientTest.noKeyIsFree…`, `TicketJudgeTest`'s longest ticket | Generations have names, and tickets list them | Stricter |
| `ViewingQueryTest` | The filter that it tested is gone | Stricter. It reads real files, also after an append and a delete |
| `HeldCopiesTest.aReadThatMissesAFile…` | The patrol has a second, quick walk | As strict. It holds up both |
| `ObjectStoreIT`'s plain rendition, `PlainSenderTest` | Files have sums | Stricter. Every byte is read, and the sender has real files under the same limits |
| `RouterTest`'s bad lines of ranges | A bare address is now a range of one | As strict. `10.0.0.0/` takes its place, and `AddressRangesTest` holds the new meaning |
| The fuzz targets `sibling-load` and of viewings' files | Their methods were replaced | As strict |
| `BrowserViewerIT`'s probe of reports | A report with parts has another type | As strict |
| `CamerasIT`, `AddressRangesTest` | They make their films and cluster once | As strict |
| The simulator's links, `TrialMaker` | Links may hand over in batches | As strict. Links without batches behave as before, and seeds under 5,000,000,000 keep their schedules, so only later ones draw batches |
| The case [`failed-show-delete-returns`](ported-cases/failed-show-delete-returns.patch) | It holds up the delete's second step, since the first erases nothing | As strict. It still needs the erasure to reach one store alone |
| `OperatorTasksIT`, the history check's clients, [`contracts_kit`](ported-cases/contracts_kit.patch), [`limits_kit`](ported-cases/limits_kit.patch), `many-revocations-crash-origin`, `remembered-answers-fill-heap` | The log asks for `format=3` | As strict |

### The last changes of 0.8.0

A further independent model reader read these, and ran nothing.

| Change | Verdict |
|---|---|
| `ConcertIT.editsOutlast…` expected success from a retitling that [dropped edits](bugs/title-changed-back-drops-edits.md) | Stricter. It expects the refusal, which names the same id, and still makes the round trip with an unedited show |
| `OperatorTasksIT` and the history check's client state format 3 | As strict |
| `OlderProgramTest` | Stricter. Format 2 must be refused too |
| `RebuiltClusterTest` shares a set-up with a new known bug | As strict |

`ported-cases/contracts_kit.patch` changes the same format number. It has been neither run nor read by anybody else.

`UncertainErasTest.aLostDeleteDoesNotCover…`, which is new, failed in 11 of 12 repeats on idle cores. It stands in for a restore with a rebuild beside running stores, and saved its chunk before they had heard of that, so in the generation from before. It now waits until each store has the rebuilt log, and passed 14 of 14. Another independent model reader found it as strict, and an ordinary restore safe. It also named a history that the wait may hide, which is among [the leads](testers-of-0.8.md#leads-that-nobody-has-followed).
