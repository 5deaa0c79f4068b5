# An iPhone in silent mode would play no sound

**Found by** an independent model tester of the pages.

**How it showed.** The page asked for no audio session, so Safari would give Web Audio one that the ring switch mutes.

**Cause.** The sound is played through an `AudioContext` alone.

**Fix.** `navigator.audioSession.type` becomes `playback` before the context is made, unless the host has chosen a type. No real iPhone has been tried.

**Cost.** As with any player, other apps' sound then stops.

**Test.** `BrowserRulesIT#theSoundAsksForAPlaybackSessionUnlessTheHostHasChosenOne`.
