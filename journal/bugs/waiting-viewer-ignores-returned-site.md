# Viewers in a full neighbor's line stall beside their own, rebooted site

**Found by** an independent model tester.

**How it showed.** A site's machine lost power and booted 20 s later, while its three neighbors were full. Of 30 viewers, 21 and 24 still stalled 5 s after the site was ready, and the last for 10.6 s.

**Cause.** Asks of the full sites kept the `DialBudget` empty. A site that had been silent was dialed only from a full budget, or 10 s after the last dial, on the guess that this dial still waited there. Even a standby that had reached it needed budget to ask, which the full sites got first. Each refusal brought the news that the site had room again, and the player did nothing with it.

**Fix.** In both players, a site that has kept failing starts afresh when its reported room rises from 0. It then comes before the full ones, and its first ask is free.

The news must be a rise, so that a site which only this viewer cannot reach is not forgiven at each refusal. A site whose last word was a refusal is not forgiven either, or full sites that disagree could be asked without any limit.

**Cost.** One more dial at each such return, which the budget still pays for.

**Tests.** `ReturnedSiteTest`, and `KnownSitesTest.aSilentSiteStartsAfreshOnceItIsSaidToHaveRoomAgain`.
