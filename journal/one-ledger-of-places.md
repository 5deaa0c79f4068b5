# One ledger of places

**Problem.** Five paths admitted a viewer, and each checked something else: a hello, a kept place, a move by steering, a guest, and the better figure before a welcome. Kept places lived in the waiting line, and the counts were made anew whenever somebody left. Ordinary viewers could so [fill a site to twice its number](bugs/reopened-players-overfill-site.md), [use up its room for a failover](bugs/camera-switches-overfill-site.md), or [lose their place](bugs/reload-loses-place-to-newcomer.md).

**Decision.** `Occupancy` is the ledger. The roster tells it of every session that comes or goes, so no path can pass it by, and kept places are in it. `Admission.hasBytesFor` is the one test of bytes, for a new place and for one that grows. The waiting line holds only viewers that wait. [The manual](../docs/design/admission.md#one-ledger) has the rules.

The plan was to assert that every other admission leaves the room for a failover whole. With one test that all must pass, the assertion would repeat it. `RandomPlacesTest` checks it from outside, with books of its own.

## Whose place does a sibling hold?

A crash shows after 350 ms, and its first viewers come sooner. A broken path to one machine never shows. So a well sibling's viewers must get the room for a failover, but only those for whom it still holds a place.

| Option | Verdict |
|---|---|
| Only once the trouble shows | Not built. It slows every failover of a full site, and strands viewers whose path is broken |
| Anybody named in the last 6 s, provisionally | It is what a cluster does until `upgrade finish`. A viewer that one machine sends away was named by it, and so gets into the next |
| Those in the last report, and as many others as the sibling holds without hearing them | Built first, since it needs no new message. 20 of 100 seeds failed, though not all for this reason. A count lets the wrong viewer in whenever somebody else reloads, and a draining machine vouched for viewers that it had sent away |
| **Siblings name the viewers that they hold and do not hear** | Kept. With the last report, that is exact but for the 200 ms between two. 5 of 120 seeds failed, all for the reason below |

The provisional place covers those 200 ms. After 5 s the siblings' loads show whether the site has grown, and the newest provisional viewers leave if it has. The machine then reports at once, so that the next one does not take them as its viewers. This replaced the separate rule for a machine that has started cut off.

## What the random test found

- With shows of two sizes, [the last viewer of a crash fitted nowhere](bugs/last-viewer-of-a-crash-fits-nowhere.md). The first remedy let one viewer reach past the limit, and then refused a lighter viewer its kept place beside that one. Those were the five seeds.
- Once siblings used a drained machine's room, that machine and they could give the same room away. So what a draining machine admits is provisional too.

## A switch that lands on a sibling

A sibling cannot know how large a viewer's place was. It would take a refused switch provisionally, and send it away after 5 s, when the old place is gone too. So a switching player states its need only at the machine that has its place, and is a newcomer at all others. A player of 0.7.0 can still lose its place that way, at a full site of several machines.

To hold the old connection open during a switch would have been simpler to explain. But a site has one session for a viewer, and a kept place does the same without a change of the protocol.
