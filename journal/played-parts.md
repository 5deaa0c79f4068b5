# The player says what it has played

Royalties are paid by plays, and in 0.7.0 sites pieced the played parts together from bids. Model testers showed nine ways in which that lost or doubled them: a dropout, a crash, a short stay, a refund, a sleep and others. In each, the player knew the answer and no site had heard it.

## What was chosen

Each report carries all parts so far and the viewing's start. A part may be added any number of times, so sites unite what they are told with what bids show, in any order, and no report must arrive for a later one to be whole. `PlayedParts` is that set, in the player and in the site.

- **The parts ride in the report,** as a second form of it. A message of its own would have needed its own rules for goodbyes, standbys and sites that are short of CPU.
- **They go in milliseconds.** With whole seconds, many plays of 0.2 s round to more than the time played, and the site's bound would refuse an honest player.
- **Gaps of a second are closed only for players that name no parts.** For the others a gap is a skip. The record's `told` says which.
- **No gate is needed.** A site asks only a player that names `parts`, a player tells only a site that asks, and 0.7.0 skips the two new fields of a record.
- **Simulated sites keep no records, and do not ask,** so no seeded schedule has moved.

## The start

The plan on paper was to take the start from a viewing's first line. That passes with a sleep of 30 s, and fails with a night's: the morning's line dates itself eight hours late, so the query that finds it never looks back as far as the evening's.

| Option | Why not, or why |
|---|---|
| Look back through all records | A daily report would read a month |
| The device's wall clock | It may be wrong by days, and the player's state machine has none |
| The first site tells the time, and the player repeats the start | Chosen. Every line then has the same start, and one line is enough |

The first line still dates the viewings of older players.

## How far a player is believed

Parts are cut to the ticket's range, and are ignored if they exceed the time played or the time since the start. The start itself is the player's word. A ticket's date cannot bound it, since tickets are renewed and replaced in mid-play. So a program with a valid ticket can still claim plays, as it could with bids, at one record a second.

## What stays inexact

What a player plays from its buffer and never reaches a site to tell is lost. So is what a player of 0.7.0 plays during a dropout. To infer that from `played_ms` would be wrong whenever the viewer had also sought.

## The test

`RandomPlaysTest` runs the real player against real `Viewings` at two stand-in sites, with seeks, pauses, dropouts, sleeps of up to 12 hours, crashes, new tickets and refunds. The record must have exactly the seconds whose middle was on screen, and a start within 100 ms, also from the last stay's lines alone. It fails when the player does not name `parts`.

The first run of 10,000 sequences failed at seed 4081. Each line closed its own gaps, so a site that had had no report counted a skipped second. Gaps are now closed once, after all lines are joined, and all 10,000 pass.

    ./lumen test -Dplays.sequences=10000 RandomPlaysTest
