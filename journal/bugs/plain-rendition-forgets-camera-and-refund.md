# A plain rendition began at the wrong camera, and blamed the Wi-Fi for a refund

**Found by** an independent model tester of the pages.

**How it showed.** Without WebCodecs, a reload or `camera: 2` gave camera 0. A refunded viewer first read 5 s of advice on Wi-Fi.

**Cause.** The Java player gives up a camera that it cannot decode for the first, and the fallback began at the camera that it had ended with. A waiting stream asked about its ticket only when it opened anew, after 8 s.

**Fix.** The fallback begins at the camera that was asked for. A stream that has waited for 1 s asks about its ticket.

**Cost.** One request to a site for each wait of over a second.

**Test.** `CamerasIT#aPlainRenditionBeginsAtTheCameraThatWasLeft`, `BrowserRulesIT#aPlainStreamThatWaitsAsksOfItsTicketBeforeTheWaitIsExplained`.
