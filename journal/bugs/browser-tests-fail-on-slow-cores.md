# Browser tests failed by chance

**Found by** a whole run of the tests on a machine that was about a fifth slower than before. Only the third test's message was kept.

**`BrowserVideoIT`.** Run again on two cores, its test of a site's crash saw sharp frames of two segments in 40 s, and needs three. Ten JVMs, Chromium's drawing in software and the test's own comparison of pixels left the page 9 of 20 frames a second. A device that slow drops sharp tiles by design. The class judges deadlines, with sound within 80 ms, and lacked the tag `alone` that such tests have. It has that now, as does `StereoShowIT`, which asks the same of two eyes. No assertion changed.

**`BrowserMessagesIT`.** There are two likely causes. Beside a busy loop, one test reloaded the page as a showing ended, before the page had noted that. It then played only the last moment, which the test missed, so it now waits for the note. Another test encoded 8 s of AV1, which took 121 s of its 180 on a faster day, and the class ran 80 s longer than usual when it failed. The film is now 1 s, repeated for 8, and that test takes 40 s.

**`DashboardNetworkIT`.** It expected "went silent, with 4 viewers", and the page said 3. A record of the rows showed that players do leave a cold site and come back: s2 had 3, and then 4. The test now takes the count that s2's row last showed, and demands the same of the event and of the neighbors' counts of those they took in. The players' own record must agree.

Two more failed once each in later runs. Their causes are read, and were not reproduced.

**`BrowserViewerIT#aSiteIsKnownByItsIdBehindABalancer`** counted two moves for one. A page rightly leaves a site that is slow to start it, so the test now warms the neighbors and draws a small picture. It still allows exactly one move. A draft that counted only from the close was undone, since a second reader found it weaker.

**`StereoShowIT#soInAv1`** took a blank first frame for a drawn one. The sample draws a whole frame or none, but its recording is lossy, and the test knew a blank frame by a value of exactly 0. It now allows 16, where a drawn one has over 70.

**Since 0.7.0** the browser tests have their [earlier cores and workloads](../one-player.md#eased-tests) again.
