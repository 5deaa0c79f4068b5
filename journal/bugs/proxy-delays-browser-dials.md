# Behind a proxy that answers for a dead site, Chromium delays the page's dials

**Found by** reading [the first remedy](../browser-viewer.md#chromium-holds-sockets-back) for that delay.

**How it showed.** Chromium delays a socket by 1 to 5 s once sixteen have failed. After eight, the page therefore opens one only if the site answers a plain request. A proxy's 502 passed for an answer, so sockets went on failing.

**Cause.** The page could not read the answer's status, since it comes from another origin.

**Fix.** The viewer port lets any page read its refusal of a plain request. The page takes an unreadable answer, or a status of 500 or more, for a dead site.

**Cost.** A site of release 0.4.0 or earlier looks like such a proxy. So the page takes any answer once a minute, and after a long outage may wait that long for such a site if a proxy's answer has used that try.

**Test.** `BrowserViewerIT.aProxyThatAnswersForADeadSiteFailsTooFewSocketsForChromiumToDelayTheNext`.
