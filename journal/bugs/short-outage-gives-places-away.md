# An outage of 4.5 s gave playing viewers' places to the waiting line

**Found by** an independent model tester of the core.

**How it showed.** Six viewers played and six waited. After the site was cut from them for 4.5 s, four of the first six stood still for good.

**Cause.** A place [was kept](place-follows-the-socket.md) when a connection closed. But the site ends a session that is silent for 4 s by itself, and its connection closes only afterwards.

**Fix.** The place is kept at that dismissal too.

**Cost.** A device that vanishes holds its place for 9 s.

**Test.** `WaitingViewersTest.soDoesOneWhoseLinkDropsOut`.
