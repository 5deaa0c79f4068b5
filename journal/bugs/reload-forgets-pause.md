# A reload forgets a pause, and a capital M does not mute

**Found by** an independent model tester of the viewer's page.

**How it showed.** A paused page played after a reload. With Caps Lock on, M did nothing.

**Cause.** The pause was not stored, and the key was compared with `m`.

**Fix.** The tab's history entry keeps the pause, so a later visit still plays. Either case mutes.

**A wrong guess.** Saving at the page's last event was not enough: a quick reload came back without the pause. It is now saved as it happens.

**Cost.** None is known.

**Test.** `BrowserMessagesIT.aReloadKeepsAPauseAndACapitalMMutes`.
