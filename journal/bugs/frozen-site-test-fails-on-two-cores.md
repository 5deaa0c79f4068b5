# The browser's test of a frozen site fails on two cores

**Found by** runs of the suite on two cores.

**How it showed.** In `BrowserViewerIT.aFrozenSiteIsLeftByWayOfTheStandby` the page stayed at its site, or dialed again. The first came back in the one try that was made.

**Cause.** The test froze the site for 1.5 s in a cluster that had only just started. A page rightly gives a site that is short of CPU longer than that, and rightly dials when a cold standby is late. This was read from the code.

**Fix.** The test warms the other sites, draws a small picture, and waits until the site is not short of CPU and the standby hears it. The freeze still lasts 1.5 s, since a longer one passes even if the page ignores its standby. It still allows no dial, and now also requires the first bid on the standby's own socket.

**Cost.** Two more viewings in the test.

**Test.** That one.

**Since 0.7.0** the browser tests have their [earlier cores and workloads](../one-player.md#eased-tests) again.
