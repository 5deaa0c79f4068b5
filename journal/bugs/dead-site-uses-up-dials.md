# A dead site uses up the dials, and one that wakes is found late

**Found by** an independent model tester of the player library.

**How it showed.** One site had crashed and two were paused. When one woke, players took many seconds to come back.

**Cause.** The crashed site's resets kept the budget from filling. The silent sites then shared one free dial in 10 s, so mostly no dial was waiting at the one that woke.

**Fix.** A site whose last dial is 10 s old is dialed again from any budget, and may borrow one dial. That replaces the free dial.

**Wrong turns.** Such a dial first cost one token even from a full budget, which let a player dial its only site twice in 1.2 s.

**Cost.** With six silent sites, a player makes 12 connections in its first 17 s, where it made 9. With four that answer and then fail, it makes 32 in a minute, where the test allowed 28.

**Test.** `RedialingTest.silentSitesAlwaysHaveADialWaitingThoughADeadOneResetsEachOfItsOwn`.
