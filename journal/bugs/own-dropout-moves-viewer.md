# A dropout of the viewer's own link moves it to another site

**Found by** an independent model tester of failover.

**How it showed.** After dropouts of 1.2 to 2.5 s, up to 7 of 12 viewers changed site, though theirs was well.

**Cause.** TCP left the old connection silent for seconds after the link was back. The player had a fresh connection to its site by then, but did not ask it while the standby fed it. If it did ask, that closed the old one, and the standby was the first site to have delivered.

**Fix.** A fresh connection that the silent site has answered is asked at once, and has its usual time to deliver before the player bids elsewhere.

**Cost.** For a round trip or two, both sites may send the same base layer.

**Test.** `RedialingTest.afterADropoutItRejoinsItsSiteThoughTheStandbyAnswersFirst`.
