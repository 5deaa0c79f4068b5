# The player's `captions` missed its language

**Found by** an independent model tester who replayed faults reported to other players.

**How it showed.** `pt-br` and `en-US` showed nothing, though the show had `pt-BR` and `en`.

**Cause.** Tags were compared as exact texts.

**Fix.** `Notes.languageFor` ignores case, shortens the tag, and then takes the same language in the same script.

**Cost.** None.

**Test.** `BrowserEmbeddingIT.aHostFollowsCamerasSongsAndCaptions`.
