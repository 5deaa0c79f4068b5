# Fixed shares

**Problem.** The machines of a site [leased slices](machines-of-a-site.md) of its link from a keeper, fell back on floors, and shared one count of places by gossip. That was 1,800 lines, and it had 27 recorded bugs, all recent. Four were open at 0.6.1. Two broke promise 2, by 14% and 7%, one passed the capacity, and one stopped 8 of 25 viewers beside a dead machine.

They had one cause. Each machine worked out what the others might be using, from its own file, a note on its disk and hearsay, and each fix added a case to that guess. Two histories could leave a machine the same evidence, so no further rule could be right.

**Decision.** The log's map gives each machine an equal part of the link and of the places. [The manual](../docs/design/machines.md) has the rules.

## What equal shares cost

This was measured before anything was deleted, by making the keeper hand out equal slices. The limit set beforehand was 0.3 dB against one machine. The fallback was to keep the keeper for sharp tiles. These are simulated, with steering on, as `worst5_db`.

| Crowd | Seed | One machine | Four, leased | Four, equal |
|---|---|---|---|---|
| `four-machines.yaml`, 2,000 viewers | 7301 | 36.39 | 36.37 | 36.35 |
| | 7302 | 36.24 | 36.26 | 36.21 |
| | 7303 | 36.46 | 36.43 | 36.40 |
| 200 viewers, a fifth on slow links | 7301 | 36.48 | 36.42 | 36.38 |
| | 7302 | 36.42 | 36.37 | 36.21 |
| | 7303 | 36.63 | 36.57 | 36.43 |

So a full site loses 0.03 to 0.05 dB, and a small one 0.10 to 0.21. The first design had rejected equal slices for 0.65 dB in a very uneven crowd, but that was with steering off.

## What had to be given up

Nobody can tell a dead machine from one that is cut off. So one of three things must go: the full use of the link, promise 2 in a cut, or promise 3 in a cut.

| Design | Gives up |
|---|---|
| Every byte is a lease | Promise 3: a site of two falls silent when one machine and the registrars are down |
| Take a silent machine's part back | Promise 2, in a cut |
| Leases with floors, as before | Some of each, and 12 to 36% of the link beside a dead machine |
| **Fixed shares** | 25 to 50% of the link beside a dead machine, and the last 25 to 50% of the viewers that a healthy site could squeeze in |

A site also takes fewer newcomers while a machine is down or drained. One of two machines with 12 viewers used to take 8 more at a site for 20, and now sends them to a neighbor. The router goes by the same parts.

## Wrong guesses

- **"The machines need no word from each other."** For the link that holds. But after a failover the survivors hold the lost machine's viewers, and it returns empty. It would give their places to newcomers, and every rolling restart would raise the site's crowd by a share. So siblings still tell each other two numbers, ten times a second. They can only lower what a machine admits, so a lost or late one never overbooks anything.
- **"The room for a sibling's viewers opens while the sibling is silent."** A killed process resets its connections, so its viewers come 350 ms before it is missed. And those who wait in line would take the room first. It opens by name instead, to viewers whom the sibling's last reports listed.
- **"Keep 1/n of the rate."** With four machines that each carry 6.9 base layers, the site took 20, and three survivors hold 18. One viewer stopped for 11 s. The room is now counted in whole viewers, and that site takes 16.
- **"A cut-off machine only needs to refuse newcomers."** Its viewers leave for a sibling that cannot tell it so, and eight of those who waited got their places. It now keeps those places for a minute.
- **A refusal is no longer rare.** Homes are drawn by a hash, so a full site's machines fill unevenly, and the last few newcomers are sent to a sibling. A player avoided a site that had refused it for 5 s, also in a failover, and so left for another city. It now forgets a refusal once it is served.

## Machines that cannot hear each other

A machine that restarted while the path to its sibling was cut took that sibling for dead, and [filled its places a second time](bugs/restarted-machine-refills-places.md): a site for 20 had 30. A cut of over a minute did the same with no restart.

| Option | Why not |
|---|---|
| Take no newcomers until a sibling has been heard | After a power cut in which one of two machines stays down, the site would take none for good. With three machines, hearing one says nothing of the other |
| The registrars count each machine's seats | A count has no names. When the unheard sibling then dies, its viewers cannot claim the room that is kept for them. They would also need every group of registrars |
| **The registrars pass the siblings' own messages on** | Chosen: no rule of admission changes, and a registrar keeps nothing |

A machine sends only an empty call that way, and its sibling answers with reports. So a dead machine costs each sibling 30 messages of a few bytes a second, and not its list of viewers.

## The upgrade

A keeper of 0.6.1 takes an upgraded machine for a silent one, and sets only its floor aside. So before the gate an upgraded machine keeps to the least floor of 0.6.1, and waits 1.5 s at its start, for which that floor may still be lent.

On real processes, an upgraded machine beside a keeper of 0.6.1 had 36% of the link and the keeper 64%, also in a cut between them. Grants peaked at 87%, and nobody stalled.

To take the full share as soon as every sibling is heard to be new would blur the site for less long. It was not built: a sibling may go back to 0.6.1 before the gate, and in a cut nobody would hear of it.

## Random schedules

In 500 tame schedules from seed 3,100,000,000, two viewers started late, and none stalled in mid-play. Release 0.6.1 fails five of them, by other draws. That shows no harm, and is too few to show a gain.

## Not built

Seat requests could name their map, so that registrars refuse a machine that was falsely named with `--stopped`. In 0.6.1 such a machine's grants always fitted. Now they fit once it hears the log, which the same three registrars keep.
