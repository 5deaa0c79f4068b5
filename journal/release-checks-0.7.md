# The release checks of 0.7.0

The *outside cases* are 345 scripts, each of which repeats one bug that an earlier review found. They are not in this repository. Version 0.7.0 changed how maps, deletes and shows are handled, and they had never all been played on it.
The runs had eleven cores of a virtual Xeon, and those on the final code six. None showed a loss of data or a wrong answer, but [one refusal](#on-the-final-code) is not explained.

## The outside cases

They were played on `543747f15`, five at a time, each in a network namespace of its own. That kept the cores 50 to 90% busy. Six whose set-up was mended last, or which need idle cores, were played on `5232c7800`.

| Outcome | Cases |
|---|---|
| Passed | 338 |
| Failed | 6 |
| Not set up | 1 |
| Not played | 0 |

25 cases and four of their shared modules needed [another set-up](replaced-tests.md#the-outside-cases), and count by their copies unless the copy is easier. Many cases also pass if the product clearly refuses what they try. No control run was played.

| Not passed | What it saw | Cause |
|---|---|---|
| `power-cut-with-dead-registrar-darkens-fleet` | No viewer had a picture 61 s after six of seven nodes were back | By design, the log [waits for one command](log-start.md). In a copy that runs it, all six play after 14 s |
| `lost-first-registrars-blur-every-region` | Four viewers kept 46% of their sharp bytes in both of two runs, and it asks for over half | It has two groups of registrars, and the [lost group's viewers](independent-groups.md) get only the base layer. On 0.6.1 nobody got a sharp tile |
| `tenth-denies-sharp` | 180 viewers kept 68% of their sharp bytes, and it asks for over 70%. On idle cores they kept 71% | [An open bug](bugs/false-claims-take-sharp-tiles.md), whose figures lie on both sides of that bound |
| `random-faults` | One of 237 first pictures came 110 ms late, and it allows 100. On idle cores every promise held | The cores were 95% busy, and the players' own thread was 120 ms late at that moment |
| `republished-show-is-unknown` | An unpublished show stays off sale when it is published again without the operator's credential | A change that the changelog states. A copy that runs `publish --keep` passes |
| `missed-unpublish-no-alert` | No alert named a site that had missed a revocation | Its Prometheus scrapes no registrar, so the rules take the log for down and [silence what follows](one-alert-a-fault.md). A copy that scrapes every node, as the manual says, passes |
| `drained-machine-closes-site-to-router`, not set up | A site for 20 with one of two machines drained admits no 13th viewer | [Shares are fixed](fixed-shares.md). A copy with a site for 40 passes |

### On the final code

73 short cases about the log, commands, stores, tickets and players were played again on `e255be7b3`, three at a time. The other 272 were not.
72 passed. `retire-after-restore-ends-advance-tickets` did not set up: just after a restore of the whole cluster, a new ticket with a life of 5 s did not play. The case does not print what the site said, so **the cause is not known.**
The ticket may have run out while the site caught up, or have been refused wrongly. That step worked in the case's first run, and in 20 more that were made to find the cause.

## The outside scenarios

Each of 19 scenarios says what should happen. 17 were played once on `0165f810b`. `region-collapse` and `one-down-one-paused` need 20 cores or more, and were not played. The last six real runs shared six of their cores with a linter.

| Scenario | Result |
|---|---|
| `kb9-slow-links` | **159 of 1,800 deadlines were missed,** [on links of 2 Mbps](bugs/steady-slow-link-is-not-filled.md) |
| `lte-start-half-idle-link` | **2 of 9,634 deadlines were missed,** against 1 on 0.6.1. That is [an open bug](bugs/slow-link-starts-late.md) |
| `fleet-twentieth` | The worst 5% got 42.58 dB, and it asks for 42.66 |
| `hot-cluster-two-hops` | The worst 5% got 39.9 dB, and it asks for about 40.3. The viewers are evenly spread |
| `kb21-first-group` | Every promise held, with 21% of the view at the base layer. Which group's viewers those were was not checked |
| The other twelve | Every promise held, and each did what it should |

Of 40 simulated schedules that had once failed, 39 pass. In seed 503,890 three deadlines are missed, of which the one that is named is [a start](bugs/fault-in-first-seconds.md) that is 0.2 s late. Seeds now draw other jitter and loss, so these are no longer the runs that failed.

## Upgrading a playing cluster

A cluster of `06140673` had two origins, three registrars, three trace stores and three sites for 400 viewers each. Each node had TLS and a network namespace of its own, with no added delay, at a byte scale of 0.02.
600 Java players of 0.6.1 watched and uploaded traces, and compared every tile that they showed with the origin's. The cluster was upgraded by [the manual](../docs/tasks/operating.md#upgrading): `upgrade nodes`, `upgrade finish --dry-run` and `upgrade finish`.
90 more players joined with tickets that 0.6.1 had sold in advance, 60 from the first restart on and 30 after the end. A storefront ordered a ticket twice a second, from the second origin if the first failed.

| Upgrade to | `5232c7800` | `0165f810b` |
|---|---|---|
| Seconds for all three commands | 77 | 84 |
| Stalls | 0 | 0 |
| Slowest first picture, due at 2 s | 2.09 s | 2.20 s |
| Tiles compared | 7,413,106 | 7,559,782 |
| Wrong tiles | 0 | 0 |
| Orders | 214 | 213 |
| Failed orders | 0 | 0 |
| Trace chunks saved | 18,631 | 17,969 |
| Of those, missing from the export | 0 | 0 |

Each time `viewings` listed all 690 viewers, and an advance ticket that 0.6.1 had revoked was still refused. The players' drawing threads were up to 0.6 s late at times. The first run shared its cores with the last of the cases for about 90 s.

### With crashes in the mixed fleet

Two more runs went to the final code, `e255be7b3`. Once the first site was upgraded, a site of 0.6.1 vanished for 4 s and came back, and then the upgraded one did.

| Viewers | 690 | 240 |
|---|---|---|
| Six cores were busy for | 99% | 79% |
| The players' threads were late by up to | 7.6 s | 0.14 s |
| Stalls | 2 | 0 |
| Slowest first picture, due at 2 s | 8.94 s | 2.04 s |
| Wrong tiles | 0 | 0 |
| Failed orders | 0 | 0 |
| Trace chunks saved | 5,121 | 6,471 |
| Of those, missing from the export | 0 | 0 |

The first run failed, but it overloaded its cores, so it says nothing about deadlines. Its stalls of 0.33 and 0.02 s came before the first site's restart. The second was made smaller to fit. So crashes amid an upgrade have not been timed with 690 viewers.
