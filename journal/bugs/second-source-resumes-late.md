# A viewer gets no base layer for over 3 s after its second source crashes

**Found by** the random schedules, at seeds 138 and 9100152, once the checker asked for bytes that arrive after a crash.

**How it showed.** A viewer had been welcomed by two sites, and one of them crashed. The other was busy, and sent the next segment 3.2 and 3.5 s after the crash. The buffer hid it.

**Cause.** A busy site lets buffers run down, and sends a segment only when it is due.

**Fix.** While a site knows of a lost one, and for 3 s more, it sends each viewer with room a segment at least every 2 s. A crash that it does not hear of is not covered.

**Wrong turns.** Making the next piece urgent at a late first bid did not mend seed 138, and could not help a viewer that stays where it bids. Keeping the floor at all times mended both, but changed how a site without faults fills its buffers.

**Cost.** During a failover, buffers run down at most half as fast, which leaves less link for sharp tiles. That was not measured.

**Test.** `SecondSourceTest` plays those two schedules.
