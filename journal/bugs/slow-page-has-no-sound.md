# A slow device plays with no sound

**Found by** an independent model tester of the browser viewer.

**How it showed.** At about 20 frames a second the picture played, and nothing was heard.

**Cause.** The sound's decoder ran on the page's thread, and waits for it after each of a second's 50 packets. It fell behind for good.

**Fix.** A worker decodes the sound, and hands the page whole segments.

**Cost.** One more thread for a show with sound.

**Test.** `BrowserVideoIT.aPageThatDrawsSlowlyHasItsSound`.
