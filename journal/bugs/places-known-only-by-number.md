# The machines of a site knew each other's places only by their number

**Found by** independent model testers of the core and of the fixes to sites, as what three earlier fixes had left.

**How it showed.** At a full site of several machines, a viewer whose link dropped out for over 4 s lost its place to one who waited. So did the viewers of a machine that was killed and started again. After a cut of 16 to 18 s between its machines, a site held 31 viewers where it had held 23.

**Cause.** A machine told its siblings how many places it held, but not whose. So a sibling could not tell a viewer who came for its own place from one who came for another's, and each rule that guessed needed another to correct it. [A kept place barred its owner](kept-place-bars-its-owner.md), so none was kept for a silent viewer. A dead machine's viewers were counted twice, so they were [counted for only 12 s](parted-machines-admit-the-line.md). A machine whose viewers were leaving reported none, which gave their places to newcomers.

**Fix.** A place is its viewer's in the whole site: that viewer may take it up at any machine, and no machine gives it to another. Five times a second each machine sends its siblings a `PlaceList`.

- A viewer with a place needs only room beside the base layers that are in use. Anybody else needs room beside all places.
- A silent machine's list stands for a minute, less each viewer that has turned up elsewhere.
- A viewer that has a place and finds no room, since a silent machine's floor is set aside, stands ahead of the line for as long as it waits.
- A machine that has no lease and misses a sibling takes no newcomer, and takes last resorts only within its own slice.

**Wrong first tries.** All three showed in virtual time.

- Viewers now left a cut-off machine at once, and it gave their places to five who waited, since it still reckoned with the link of its last lease. Hence the last rule.
- A place that waited at one machine, and still stood in a silent one's list, was named as idle though nobody had counted it. Its room was then given away twice.
- When a cut healed, the old list passed for news for a moment, and said that a waiting viewer was bidding there. That viewer lost its place.

**Rejected.** To admit a place's viewer with no check: players that ask two machines at once would double their base layers on a full link. To let a silent machine's list stand for ever: viewers who gave up would close the site until it was mended. To go by the names in the sites' reports: those stay known for 6 s after a place has gone to another.

**Cost.** Each machine sends each sibling 40 bytes a second for each of its viewers. While a dead keeper is being replaced, or a machine and the registrars are down at once, newcomers go to a neighbor or come as a last resort. A sibling of 0.6.0 sends no list, so its places are not held while it is silent, and beside it no place is kept through a dropout, as in that release.

**What no fix can change.** Until its lease ends, a machine cannot know that it is the one that is cut off, so for about a second both sides can give the same free places away.

**Tests.** In `WholeSiteStoriesTest`: `noFaultOfAFullSiteGivesAPlaceToOneWhoWaits`, ten of whose twelve faults failed before; `theViewersOfAFullSiteTakeTheirPlacesAlongToASibling`; `machinesThatAreLongPartedDoNotBothGiveTheFreePlacesAway`; and `aCutThatOutlastsTheMachinesLastWordsOverfillsNoLink`. Also `SiblingsViewersTest`.
