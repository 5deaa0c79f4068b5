# A page that plays AV1 is routed by the H.264 show

**Found by** an independent model tester of the clients and connectors.

**How it showed.** Publish a film in both codecs. Of two sites with one location, let `s1` play it in H.264 and `s2` in AV1. Open a link with `route=1` in Chromium. The page played AV1 at `s1`, which lacked it. A routed Java player that prefers AV1 went to `s2`.

**Cause.** `findHome` in `home-search.js` names the twin in a query field `show`, which no site reads, and leaves `av1` out of `can`. `Handshake.check` picks the twin only by that ability.

**Fix.** The question names `av1`, as the page's other dials do.

**Cost.** None is known.

**Test.** `BrowserMessagesIT.aViewerIsRoutedForAv1AndGoesOnInH264WhenThatIsWithdrawn`.
