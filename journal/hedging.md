# The base layer by deadline, from any site

**Problem.** Failover had gained a rule for each fault met, and 48 constants. It did two jobs at once: getting the next base layer, and choosing
where to bid. A move closed the other connections and dropped the segment under way, and a refusal cost a handshake. 40 of 10,000 random
schedules failed, and one crash in a region that was short of CPU set off 20 dials a viewer.

The last commit with the old failover is de6b2ae. Release 0.3.0 (ab5daba) has the same, and is the baseline below.

## The design

A dial only connects, and an ask is a message on a connection. `Hedge` is a pure function from the slack and each site's stage to wait, ask or dial.
`MovePolicy` chooses where to bid among the sites that deliver. [The protocol](../docs/reference/protocol.md#failing-over) has the rules.

| Decision | Other option | Why |
|---|---|---|
| An ask goes through admission | Free base layer on any standby | A region with twice its viewers would serve them all and collapse. An ask takes a place while it lasts, but no seat |
| A hedging dial comes as a standby, and asks a round trip later | It asks in its hello | The offset is then fresh, the site's id is known first, and a late answer sends nothing. A cold site uses that round trip to fetch |
| The offset rides in the hello's *received* | A longer hello | Older sites refuse a longer one. They ignore this, and send the whole segment |
| Each connection assembles its own copy, seeded from the longest | One shared assembly | After a bad hash the segment comes again from one site, so a liar is found |
| Promise 5 is one more deadline | Rules of its own | The same rule then hurries the dials |
| A standby's word counts only if it would hear that site | A new field in *ready* | It works against older sites too |
| Hedge only after a standby has answered a ping | Ask at once | The answer shows that the viewer's link is neither down nor full |

## Old against new

Simulated, with the same scenario and seed. The new column includes this release's other changes. The crash, cut and pause hit 100 viewers beside 180,
at round trips of 10 to 80 ms. The poor links are 120 viewers on two sites at 40 ms.

| | 0.3.0 | Hedging |
|---|---|---|
| Crash: `resume_ms` p99 | 886 | 611 |
| Cut off from viewers: `resume_ms` p99 | 1,354 | 937 |
| Pause of 300 ms: viewers that moved | 10 | 0 |
| Wi-Fi: `worst5_db` | 34.69 | 34.82 |
| 2% loss: `worst5_db` | 36.10 | 36.13 |
| Crash on Wi-Fi: `resume_ms` p99 | 978 | 902 |
| Crash on Wi-Fi: `grant_ms` p99 | 1,321 | 1,944 |
| Crash at 2% loss: `resume_ms` p99 | 1,728 | 746 |
| Crash at 2% loss: `worst5_db` | 32.49 | 32.38 |
| Two sites flap: moves | 601 | 342 |
| Two sites flap: `resume_ms` p99 | 2,875 | 3,450 |
| Missed deadlines: steered at the start on 2 Mbps | 12 | 0 |
| Missed deadlines: starts on LTE traces | 11 | 0 |
| Of the 40 schedules that failed | 40 | 1 |
| Constants | 48 | 30 |
| Lines, with the connections' bookkeeping | 1,500 | 2,050 |

Three of the 30 constants are new, and belong to steering. The rules are fewer, but the code is longer: it also rests connections, continues
segments, and serves three generations of sites.

On real processes, one run of `region-collapse` missed no deadline, with 1.8 dials a viewer and no needless move. The steered slow start and the
slow start at a far origin missed none in three runs each. New players lost nothing through a crash, a pause and a return on sites of 0.2.0 and 0.3.0,
nor did those releases' players on new sites.

## What each step gained

| Step | Measure | Before | After |
|---|---|---|---|
| The rule, with one ask at a time | Of the 40 schedules | 40 | 7 |
| Two asks at the last chance, and a late helper is not rested | The same | 7 | 4 |
| A standby's word counts only for sites that it would hear | Needless moves in a ring | 13 | 1 |
| A whole segment may queue up to 3 s of slack, not 2 | Misses on LTE | 11 | 0 |
| Keep a second site until a segment is whole, ask at the last chance even while fed, and hurry sooner | Of 9 hard schedules | 8 | 3 |
| Dial all that are left at once, not 100 ms apart | Of 400 stormy schedules | 7 | 4 |
| No site is late while a rested site's bytes still arrive | Misses on 2 to 4 Mbps at a cold site, three seeds | 18 | 4 |
| Leave a burst's first TLS record out of the rate | Mean level at 4 Mbps, where plain has 2.1 | 0.7 | 2.0 |

## Wrong guesses

- **A new connection looks like a slow link.** The first version rested the second site at the first's next piece, if the link seemed slow. In slow start every link does.
- **Sending a second site's bytes in a short queue** should have spared slow links. It made 5 misses of those 4, and failed two more of the 40 schedules.
- **Counting a viewer's queue by TCP's acknowledgements** gained nothing on LTE, once the queue was deep enough.
- **The simulator's bytes join anywhere.** The crowd keeps only digests, and refused two connections' pieces. The player kept those bytes and offered them to each
  site in turn, so 4 of 1,086 displaced viewers never played again. The crowd now keeps the ends of each piece, and the player forgets a part that has failed.
- **Only dials were budgeted.** Asks at sites that kept refusing could come at up to five a second. They share the budget now.
- **Sites that did not answer were dialed again by rank**, so always the same one. Schedules stalled for up to 6 s. They take turns now.
- **A site that reset every dial kept the budget from filling**, so one that had been silent was never dialed again: once in 600 s, against about 605 dials
  of the dead one. Such a site now gets a free dial every 10 s. A site that comes back meanwhile may still be found late.
- **A late player put off its whole last chance**, by three times its lateness. In [`refuges-fail`](conformance.md#version-040) no site had a registrar majority, so each
  answered a dial with no room, and the player dialed the next. None had refused it. A crowd that ran up to 546 ms late then asked those standbys only 2.8 to 3.05 s after the crash,
  and not at 1.8 s. Lateness now puts off only dials and second copies. Such a site still says that it has no room, since players that have no seat would otherwise move between sites that have none.
  The run has not been repeated on separate machines. On one busy machine, with the crowd frozen twice for 550 ms just after the crash, it ran 1.4 s late and broke promises either way:
  318 of 830 resumes were late before the change and 196 of 838 after it, with 1,006 and 1,149 missed deadlines, in one run each. So a player that is that late still breaks the 3 s.
- **Two sites with no source spoke for all.** A third had the show in its cache, and a viewer stalled for 108 s. Others are now dialed in turn, and kept as standbys, so a live one is dialed once.

## The rules in version 0.4.0

A player asks any site for base layer, by deadline, and chooses apart from that where to bid. Its *slack* is the time until the next missing
base layer must begin to arrive. It counts as at least 2 s at a start or a seek, and as at most 3 s from the last word of a site that may be lost.
`R` is the round trip: 100 ms until it is known, and never over 200.

**Whom to ask.** A site is *awaited* for `R + 250` ms after an ask, its welcome or its last piece, for `3R + 250` ms after a dial, and for `2R` or at least 250 ms after a ping. No site is late or silent while a rested one's pieces still arrive.
Test vectors pin rules 1 to 5.

1. Do nothing while a site that has delivered is awaited, or while the slack is over 2 s and the player does not want to move.
2. If no ask is awaited, ask the best standby. With over 2 s in hand and the fault unknown, it must have answered a ping since the trouble began. If nothing is awaited, dial the best other site.
   A dial asks in its hello only if no other site has been asked; otherwise it is a standby.
3. The best site is home, and then one drawn in proportion to its room. One with no room, or that has failed or refused within 5 s, comes last, with need 2.
4. The *last chance* is a slack of `4R + 1,000` ms. From then on, dial without waiting, await two sites at once, and state need 2.
   On a *fast* link, which takes at most `R + 250` ms for a segment, ask a standby then even though rule 1 holds, unless a site says that it is slow.
5. A site that says that it has no source is not awaited or asked. When two sites say why they are slow, dial another only with nothing awaited, since it may have the show in its cache. When one that was asked is short of CPU, hang up on all other dials but the oldest, and await two sites at most. When two are, dial none.
6. A site that came to nothing is left alone for 0.3 to 1.2 s. Its later asks, and new connections, come from one budget of five, which regains one every 0.8 to 1.2 s. Other asks of a standby are free.
   A site that has left a dial unanswered for 1.2 s, or has twice answered and then closed, is dialed only from a full budget, in turn with others like it, and costs three. If other tries keep the budget from filling, dial one such site every 9 to 11 s, free.
   So in any `T` seconds a player opens at most `6 + T / 0.8 + T / 9` connections. A record's `dial` lines count asks too, and can pass that. Close a connection after 10 s with no word.
7. Rest a second site when the slack is 2.5 s. On a link that is not fast, rest it at the first's next piece once the missing segment is whole.

**Where to bid.** Bid at the first site to welcome the player, and after that move only to one that has delivered base layer. A site sends one segment even to a full
buffer, if it fits in the 4 spare ones. A site is *silent* after 1.75 times its beat, or 350 ms as a rule, and the player then wants base layer from another unless a standby vouches for it, which counts for 2 s of silence.

| Move when | To |
|---|---|
| The connection has closed, or the site is silent and a standby that is its neighbor, or that listed it before, does not list it. That word is not enough against a site that beats slowly | Any site |
| The site has been silent while another connection worked, or has sent no base layer that was due, for 1.5 s in all. The sum fades at a quarter of that rate | Any site |
| A beat says leave | A site that has not failed lately, and whose beat does not say leave |
| Standing has been 2 for 800 ms, or eight sharp tiles were bad | A site that has room |
| The player has been away from home for 5 to 15 s, at random, and home has room. Each failed try doubles the wait, up to 80 to 240 s | Home, with need 0 |

Keep one standby, at a neighbor with room if there is one. Dial it 2 to 6 s after a move, with a counter of 0, ping it every 2 s, and replace it after 4 s of silence.
Know a site by its id: a second connection to the playing site displaces the first, so ask there only if that is silent.
A site that cannot hedge is closed instead of rested, and is moved to as soon as it delivers.
Grants start when the old seat has lapsed. A player that is itself short of CPU should wait longer.

A player whose own thread was held up for over 120 ms allows for that delay, up to 600 ms, and forgets it over
four times as long. Meanwhile it waits that much longer for a silent site, and three times that much longer for
a handshake. Its last chance comes no later, but it then awaits two sites at most, and takes no second copy while one feeds it.
With under 3 s of base layer in hand, or while it allows for over 300 ms, it also bids for no sharp tiles.

A player that was frozen for over a second, as when a headset is put down, goes on from where it was.

## What failed at first

[Late starts](late-starts.md) has what was done about these.

Of 10,000 fresh schedules from seed 2,000,000, which now have poor links in storms, 12 failed. Three have since been mended. The rest, and seed 508,408 of
the 40, are in a viewer's first 3 s. None of them is shown to be impossible.

| Kind | What would avoid it | Why that is not done |
|---|---|---|
| A dial loses a packet in a dropout or by chance, after home has failed, and TCP waits 1 s | A second dial after 550 ms | A site that is busy with handshakes looks the same, and would get twice as many |
| A dropout in slow start cripples the connection that feeds | Two sites at once on any link | On 2 Mbps the second copy causes the stall |
| Every known site is out for seconds, and one returns between two dials | More than one dial in 3 s | The same crowd would keep a busy site busy |
| A welcome waits behind other viewers' base layer at a site that is short of CPU | Answers that pass media | It is 1 ms late, in seed 508,408 |

On separate machines, with one site down and another paused, 9,200 viewers missed nothing, but 452 left a site that had no fault. Those sites had gaps of 0.5 to 1 s
between beats. So a site that has asked for slower beats is now silent only after 700 ms, and is not left on a neighbor's word alone. That has not been measured on
machines. The simulator has no such moves to save; there it delays grants after a fault by 0.9 s, and leaves `worst5_db` at 29.91.

Where the network between viewers and sites was itself saturated, 5,420 deadlines were missed against the old failover's 9,254, but with 549,676 dials and asks
against 188,708. Every viewer stayed at its budget of one a second. A site does not notice such a path, and goes on selling sharp tiles.

## The players' rules in version 0.6.0

The Java and browser players decide two things apart.

**Whom to ask for base layer.** The *slack* is the time until the next missing base layer must begin to arrive. While a site is delivering, or the slack is over 2 s, the player asks nobody else.
Otherwise it sends *start* to its standby, or dials another site: home, then a neighbor, then a refuge, each drawn in proportion to its room. Once two nearby sites are silent, refuges come before neighbors. Sites that are full or have failed come last, and take turns. It gives a site a round trip and 250 ms to answer, and two more round trips after a dial.
Once the slack is under 1 s and four round trips, it waits on two sites at once and states need 2. If a site says that it is short of CPU, it drops all other dials but one, since handshakes cost that site more. While its site waits for busy sources, it asks no other that says the same.

**Where to bid.** The player bids at the first site to welcome it, and moves only to one that has delivered base layer: a whole segment, if the first has sent none. It moves when

- the connection closes, or the site is silent and a standby at its neighbor or refuge no longer vouches for it. A site whose beats show that it has heard no bid for 1 s counts as silent, unless it is short of CPU;
- the site has withheld base layer, or been silent while another connection worked, for 1.5 s in all;
- a beat says leave, standing has been 2 for 800 ms, or eight sharp tiles were bad;
- it has been away from home for 5 to 15 s, and home has room. It then states need 0.
