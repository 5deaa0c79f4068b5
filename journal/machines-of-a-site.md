# The machines of a site

A site was one process, so a crash or an upgrade sent everybody to another city. Several machines behind one link must never promise more than it carries, while any of them is paused, cut off,
or restarted on an old cluster file. Release 0.6 had the rules that came of this, and [fixed shares](fixed-shares.md) replaced them. All runs here were on a machine that other work kept busy.

## Who divides the link

Only the last of these was built. The others failed on paper.

| Design | Why not |
|---|---|
| Each machine owns 1/n and lends to the others | A dead machine strands all of its part: half the link of a site of two |
| The machines vote | A site of two has no majority after one loss, and that is the site that most operators will have |
| Each registrar adds up the rates that it has promised | Majorities do not add. Three machines, each with yeses from another pair, can hold half the link each |
| The link is cut into units, and each is a seat | It is safe, but no one place sees all the demand, and a unit is worth more to a machine whose file has a faster link |
| One seat for the link, whose holder leases slices | Registrars are unchanged, so those of 0.5.0 serve. One ledger adds up, and the seats' proof carries over |

A site of one machine claims that seat too. Otherwise a machine whose old file gives it the whole link would get its viewers' seats and grant beside its siblings, and a second machine that
started before the first had the new file would do the same. The claim's rank settles both: a machine without a floor cannot unseat a lone one, which cannot unseat those that already share.
It costs each site twelve small requests a second.

## Floors

A machine that is cut off must go on sending base layer, and nobody can tell it from a dead one, so its floor is lost to the others until it returns or leaves the file. A floor that followed demand would
strand less, but a new keeper could not know it. The floor is therefore fixed, at the least with which all machines but one carry a full site's base layer: 36% of the link among them.
A dead machine costs 12% at a site of four, and 36% at a site of two.

An empty machine would strand its floor too, so it lends it, for 1.5 s at a time. The same rule lets machines without registrars pool their floors, with no further mechanism.

What remains cannot be fixed: a machine that restarts on a file from when it was alone, and reaches no registrar, is in the same state as a lone site whose registrars are down. It sends base layer
within the whole link, and no grant. The opposite choice was made for a machine that knows of siblings. It sends nothing until it has a lease, so it serves nobody if it restarts while
the registrars are down, unless a running sibling has a floor or all of them answer.

## How slices follow demand

Simulated, 200 viewers on four machines with steering off, as the worst 5% in dB. A site this small shows differences that one of 2,000 hides. In the uneven crowd all viewers of one machine have links of 3 Mbps.

| Rule | Even, seed 21 | Even, seed 22 | Uneven |
|---|---|---|---|
| One large machine | 36.27 | 36.63 | 37.63 |
| Equal slices | 36.12 | 36.46 | 36.98 |
| By base layers | 36.21 | 36.55 | 36.90 |
| By base layers, corrected by price | 36.20 | 36.52 | 37.57 |

The correction costs up to 0.03 dB where crowds are alike, and gains 0.67 where they are not. Its constants are first guesses, and were not tuned. Summing whole demand tables, as a machine's shards do, was not tried, since a lease
arrives three messages after the demand that it answers. With 2,000 viewers and steering, four machines gave 36.632 dB and one gave 36.628.

## What the checks found

- **spin found a fault in the first design.** A machine named its lease by the report that it answered. A keeper that was paused could answer one report twice, take the machine's word on the first lease for the second,
  and count on a lent floor for too long. A lease is now named by the time of its issue, and a machine takes one answer to a report. `TAKES_SAME_ECHO` keeps the second half as a broken variant.
  The model has two machines, two keepers and three leases: 4.7 million states. It has no clock drift and no differing files; `LinkLeaseChaosTest` has both, and passed 1,000 seeds of each of its kinds.
- A machine that heard only the registrars unseated a keeper whom all the others heard, since the first keeper had claimed before it heard anybody. A claim's rank now follows how many it hears.
- At a full site, viewers who left a drained or unreachable machine were refused by its siblings, which still counted them, and went to the next city. Such a machine now reports no viewers, and a viewer who comes from a sibling keeps its place.

## Adding up across clocks

A viewer can place a site's clock only to within a round trip, and slices change faster than that. So each machine dates its ticks on the run clock too, and `lumen check` works out a least and a greatest sum for each moment.
It takes those readings on trust. The conformance suite does the same sums from beats alone, and so has wider bounds and trusts nothing.

## A find on the way

`NarrowNetworkTest` began to fail with one needless move, with or without leases. Release 0.5.0 has such moves too, on other seeds. Bursts were paced at the link's rate even where the network was known to be narrower, so each tick overflowed a shallow queue.
Slices had made the pace variable, and it now follows the network as well. Twelve seeds of 40 viewers, on 32% of the link behind a queue of 10 ms:

| Pace | Seeds with needless moves | Packets dropped in a run | Mean, dB |
|---|---|---|---|
| The link's, in 0.5.0 | 3 | 22,218 | 30.07 |
| The link's, before this change | 4 | 24,876 | 30.04 |
| 1.1 times the network's | 0 | 11,057 | 30.41 |
| 1.25 times the network's | 0 | 11,712 | 30.37 |

That alone held the base layer back on links that lose packets anyway, and the site never learned that their loss was usual. The pace is therefore 1.25 times the network's rate or the base layers', whichever is more. The table is from before that last step.

## Late starts in random schedules

Seed 1082 showed two faults. An empty machine of a small site kept a quarter of its floor, which was less than one base layer, and was cut off just as a viewer came. It now keeps at least two viewers' shares.
That machine then told its viewer that its sources were crowded, on which a player asks no other crowded site. A site that reaches no registrars no longer says so. The cost, which was not measured, is more hedging
while the registrars are down and the origins are narrow at once.

## Real processes

One run of each, on ten cores: 400 viewers at a byte scale of 0.25 for 40 s, with cold caches. Every promise held, and nobody stalled.

| Machines | Mean, dB | Worst 5%, dB | Fetched, MB | Cores |
|---|---|---|---|---|
| One | 37.34 | 36.37 | 149 | 0.62 |
| Four | 36.87 | 32.90 | 617 | 1.84 |

The leases were not at fault. There were two causes, both in how machines fetch from each other.

- All but the first of those who waited for one piece [got no bytes](owners.md#on-real-sockets), and went to the origins.
- Each machine could be a region's or the fleet's owner. A sibling then asked it in that rank, and it booked the answer on the viewers' link, which the answer never crosses. The record showed it: some ticks sold 60% of their slice.
  Now sites are the owners, and the machine that keeps a segment acts for its site.

The same crowd on a link of 2 Gbps, as `worst5_db`. Each pair is one run of each, on eight cores.

| Build | Played | One machine | Four |
|---|---|---|---|
| With the first cause mended | Real, 40 s | 36.07 | 35.71 |
| The same | Simulated, 40 s | 36.08 | 35.81 |
| With both | Real, 30 s | 36.00 | 35.96 |
| The same | Simulated, 40 s | not repeated | 36.07 |

In the last real pair the means were 36.94 and 36.84 dB. The four took three times the CPU.

`four-machines.yaml` itself, with 2,000 viewers at a byte scale of 0.1, did not fit on ten cores. The crowd ran up to 0.7 s late while all joined, 849 base layers were late, and `worst5_db` was 29.2 against one machine's 35.6.
From the tenth second on, the means were within 0.3 dB, and from the fourteenth within 0.2.

`machines-lost` on eight cores kept the link through all its faults, and nobody stalled during them. But 607 base layers were late in its first seven seconds, while five cold JVMs and the crowd were short of CPU.
With both causes mended, and on 14 cores, `machines-lost` and `machines-upgraded` each kept every promise in one run, with no stall. Their `worst5_db` was 33.95 and 35.88, and the slowest resume took 2.3 s.

On 32 idle cores, `four-machines.yaml` at real size kept every promise in three alternate runs of each version. Before the two causes were mended it scored 35.95 to 36.04 dB on 4.6 to 5.7 cores, and after it 36.19 to 36.21 on 3.9 to 4.1.
One machine had scored 36.25 earlier. So most of the first 3.5 dB came from a test machine that was short of CPU.
