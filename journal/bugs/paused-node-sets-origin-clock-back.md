# A paused node set an origin's clock back for every site

**Found by** an independent model tester of the core. Its script showed the bug at the second of five attempts, since the answer races with its time-out as the node wakes.

**How it showed.** A registrar was paused for 20 s while an origin's answer was on its way, and the origin crashed. A site that had no fault then admitted a ticket that had expired, and refused one that had opened.

**Cause.** A node took the time in an answer for that of the moment when it read it. The reading was the freshest of that origin, so it spread, 20 s late. The times that registrars recall were taken in the same way.

**Fix.** Times count only from an answer that came within 1.5 s of the question. After a slower one the node asks once more at once, since a first answer is often slow. Rules count from any answer.

**Test.** `AccessTest.anAnswerThatTookLongSetsNoOriginsClockBack`.
