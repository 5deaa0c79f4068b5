# A pause in the lobby misses the start, and a headset has no lobby

**Found by** an independent model tester of the viewer's page.

**How it showed.** After a pause or a pull of the trigger, the page stayed at 0:00 with no word. A headset showed only a still, which invites that pull.

**Cause.** The lobby's panel hid the pause, and a headset shows nothing of the page.

**Fix.** A lobby cannot be paused. In a headset, a sign in the sphere has the heading and the countdown of whatever the page says.

**Cost.** One more draw for each eye while there are words.

**Test.** `BrowserMessagesIT.aHeadsetShowsTheLobbyAndNoPauseThereKeepsTheShowFromStarting`.
