# What grows with the fleet

**Problem.** No node's work may grow with the square of the fleet, or stop below 200,000 viewers on 240 sites with 1,000 shows. The nodes' messages, start-up work and fixed limits were read for that, and messages were counted in the simulator. No node's CPU or memory was measured at these sizes.

## Messages

`./lumen bench node-work`, with and without `--no-registrars`: what the busiest node of each kind receives in a second. Sites are small and cold, and there is a group of registrars and one of stores for every 30.

| Node | 240 sites | 1,200 sites | 240, no registrars | 1,200, no registrars |
|---|---|---|---|---|
| Edge, messages | 982 | 1,636 | 871 | 881 |
| Edge, kB | 63 | 274 | 70 | 262 |
| Registrar, messages sent to it | 1,760 | 8,705 | 9,048 | 45,165 |
| Trace store, messages | 354 | 1,918 | 355 | 1,909 |
| Origin, requests | 7,351 | 35,523 | 359 | 1,859 |

Each grows about in step with the fleet, or less. Ten seconds of small sites show none of the following.

## Faults found

| Where | What was wrong | Now |
|---|---|---|
| Reports of what was watched | Each site's report of up to 75 kB went through the log to every site. By arithmetic that is up to 24 MB a second from the members at 240 sites, and 600 at 1,200 | About 16 edges report each time, and the others save up |
| Gossip | A starting node got every site's list of shows in one answer: 4.8 MB at 1,200 sites, where a message may have 4 | An answer has 0.5 MB of lists, and the rest follow |
| Crowd maps | Every store asked the first store of every other group for samples, with no limit, on the thread that saves uploads. A showing's window waited behind lone viewers' | Each asks its counterpart, within one allowance. The window that most sites want is first |
| Uploads | A site held 4,096 unanswered, which is one second of 20,000 viewers | Ten seconds of its capacity |
| Each site | It sorted all the sites four times a second | Once for each cluster file |

## Claims without registrars

**A wrong guess.** The relay seemed to grow with the square of the fleet. On average it did not, since a site floods its claims only once in as many rounds as there are sites. But sites that had started together all flooded in the same round. Every contest was flooded four times a second, even between sites that heard each other. And a site told each rival's site its whole list at every round.

Now each site's turn is drawn from its id. A flood names its sender, so a rival tries it directly, and floods only while that goes unanswered. A contested site is told only the contested claims. Nearby sites get the new claims and 2,500 others a round.

`./lumen bench claims` has 200,000 viewers, of whom about 185 start a second player. These are the busiest second of any site, in ten seconds that include the old common round.

| Sites | Version | MB sent | MB received | Messages received |
|---|---|---|---|---|
| 240 | 0.5.0 | 49.6 | 27.6 | 5,009 |
| 240 | now | 11.2 | 2.9 | 167 |
| 240, over 64 s | now | 11.2 | 5.3 | 272 |
| 1,200 | 0.5.0 | 27.5 | 14.0 | 6,505 |
| 1,200 | now | 7.2 | 1.0 | 116 |

The old common round found all 184 older players among 240 sites within those ten seconds, and now 96 are found in them, and all within 64 s. The bound is the same: a quarter of a second for each site. A site of 20,000 takes up to 2 s longer to tell a nearby one of a claim that is not new.

Sending each claim to a site that its hash picks would find rivals at once. It was not built, since it fails where only a chain connects two sites, and so would have stood beside the relay.

## Limits that remain

- A store builds at most 80 windows' maps a second. 200,000 scattered viewers enter 12,500, so most would have no crowd map.
- Without registrars, a site remembers where every viewer of the fleet was claimed, at about 90 bytes each.
- A front door looks at every site for each viewer.
- Every site renews with the first group of registrars, and asks 38 times a second while that is silent.
