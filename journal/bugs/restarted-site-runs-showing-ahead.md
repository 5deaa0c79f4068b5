# A site that has just started runs a showing ahead

**Found by** an independent model tester of players' histories.

**How it showed.** The origins were 300 ms away. Latecomers at a restarted site played ahead of the others, and their picture stopped at the correction 2 s later.

**Cause.** A site takes an origin's time for that of the middle of the exchange. The first exchange also spans the handshakes of TCP and TLS, which all come before the reading.

**Fix.** A partner's first answer was not taken. [One rule](starved-site-tells-start-early.md) now covers every slow exchange.

**The same mistake elsewhere.** A site that restarted on its own folder took its saved reading for exact, though that is the earliest possible time and up to a second old. It now counts with that doubt.

**Cost.** One more round trip at a site's start.

**Test.** `ClockExchangeTest.aSlowFirstRequestDoesNotPutAStartingSiteAhead`.
