# A short outage gives playing viewers' places to the line

**Found by** an independent model tester of the core.

**How it showed.** Six viewers played at a full site, and six waited. The site was cut off from them for 4.5 s. The players asked again about a second after it had ended their sessions, and heard that it had no room, though a place is to be kept for 5 s. In two runs, four and five of the six still stood in mid-show 25 s later. With nobody waiting, all played on. 0.6.0 does it too.

**Cause.** `Roster.review` dismisses a session that has been silent for 4 s. `Site.closed` comes later, when the session has left the roster, so `WaitingLine.keepPlaceOf` keeps nothing.

**Open.**
