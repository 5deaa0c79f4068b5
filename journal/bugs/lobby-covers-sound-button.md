# A phone's lobby covers the sound's button, and hides that it is offline

**Found by** an independent model tester of the viewer's page.

**How it showed.** At 844 x 340, 640 x 360 and 375 x 553, the panel covered "Turn the sound on", so the show began silent. Offline, the lobby went on promising the start.

**Cause.** The panel and the button were placed each by itself, and the lobby's words came before any trouble's.

**Fix.** The panel takes the button in while it is shown. A lobby that has had no site for 2.5 s says why, over its countdown.

**Cost.** None is known.

**Test.** `BrowserMessagesIT.aLobbyOffersTheSoundOnAPhoneAndSaysWhenItIsOffline`.
