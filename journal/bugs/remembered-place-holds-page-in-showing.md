# A remembered place held the page still in a showing

**Found by** an independent model tester of the clients.

**How it showed.** A viewer had left a show at 1:40, and later opened a link to its showing, 300 ms from the site. The page held the picture of 1:40 for the showing's first 100 s.

**Cause.** The showing cannot place the playhead until the manifest has been checked, and the first base layer's check ends at the same moment. A tick advances before it steers, so once the page's lead of 600 ms was over, it played a few milliseconds of the old place. That then counted as displayed, and a showing never goes back. The Java player checks the manifest at once, and steers before any base layer has come.

**Fix.** With a ticket for a showing, the playhead does not move until the showing has had one chance to place it. That alone failed on a real site, which sent the start behind the first base layer. So the start now goes ahead of a burst's media.

**Tests.** `SiteTest.aShowingsStartComesBeforeAnyBaseLayer` and `ShowingClockTest.aKeptPlaceIsNotPlayedThoughItsPictureComesWithTheManifest`.
