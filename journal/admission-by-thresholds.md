# Admission by thresholds

**Problem.** Admission had grown to 467 lines, and 340 more for a site's machines. They sent each other lists of whose places they held, guessed what the others had admitted since, and contested the last places for 50 ms. Each of those answered one bug, and several caused the next. All of it went by the link's stated rate, which [kept an overload alive](overload-loops.md).

**Decision.** Each machine applies three thresholds to its [own share](fixed-shares.md): its places for newcomers, 120% of them for displaced viewers, and 90% of its rate for last resorts. [The manual](../docs/design/admission.md) has the rules. The lists of places, the guesses and the contest are gone.

## Should a site simply believe a viewer's need?

A liar and a viewer with a broken path [look alike](bugs/false-claims-take-sharp-tiles.md), and honest crowds score the same whether needs are checked or not. So the plan was to believe everybody, and to drop the viewers' names from the sites' reports.

That was measured first. In virtual time a site for 20 is full, and 50 ticket holders falsely claim the last resort. Each neighbor has 20 places. The cells give how many got in, and the share of their sharp bytes that the 20 kept.

| Viewers at the neighbors | 0.6.1 | Believed | Kept |
|---|---|---|---|
| 19 and 19 | 10 in, 82% | 45 in, 7% | 10 in, 82% |
| 19 and 1 | 20 in, 65% | 45 in, 7% | 20 in, 65% |
| 1 at each of four | 45 in, 19% | 45 in, 7% | 45 in, 19% |

To believe everybody saves about 100 lines, and lets fifty tickets blur a site whatever its neighbors hold. The check stays, beside the thresholds: it can only lower what they admit, or leave a viewer the base layer alone. False claims are no better and no worse than before, and that bug stays open.

One bound is wider. A machine takes a well sibling's viewers on their word, as many as that sibling's crash would send it, since they come before the crash shows. Ticket holders who draw from two machines can so add 120% of one machine's places in base layers for each machine of two, or 40% for each of four. By arithmetic, that takes up to 42% or 14% more of the others' sharp tiles.

The names turned out to be needed twice more. They tell a sibling's viewer from one who waits in line, and a second copy from a viewer who has no site.

## One reserve for one failure

The last of a machine's rate was kept for a neighbor's failure, and a sibling's needs more. To keep both would guard against two faults at once, at a cost in every healthy hour. So it keeps the larger, and opens that to the viewers of any machine in trouble.

That lets a neighbor's viewers into the room for a sibling's. To refuse them would stop a viewer now, for the sake of one who might be stopped by a second fault.

## The measured rate

The room that a site offers goes by what its network is found to carry. Refusals go by that only while the site is [behind](overload-loops.md), since the measure can be half the truth for a few seconds.

## A reload in the line

A viewer who waited and reloaded the page lost its turn. The line dropped a viewer 2 s after it had last asked, or 1.3 s after calling it, and the new page came as a newcomer. A turn now outlasts its connection by 5 s, as a place does, and a viewer who is in line counts as a last resort whatever it says. A closed tab thus holds a free place up for 5 s in place of 2.

**Tests.** `ClaimsTest`, which is unchanged, `SiblingsViewersTest` and `WaitingViewersTest`.
