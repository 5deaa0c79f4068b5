# A new link leaves the unsaved trace of the old one behind

**Found by** an independent model tester of the browser viewer.

**How it showed.** A viewer watched 24 s while the stores were frozen, and came back with a new link. Play went on from her place, but those seconds were never saved.

**Cause.** Unsaved chunks were kept by ticket.

**Fix.** They are kept [by viewer and show](stopped-tab-overwrites-trace.md).

**Cost.** None is known.

**Test.** `BrowserPageIT.aNewLinkSendsTheTraceThatTheOldOneLeft`.
