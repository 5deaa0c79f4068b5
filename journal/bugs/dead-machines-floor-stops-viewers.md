# Beside a dead machine, a full site cannot serve all whom it admitted

**Found by** a reading of the code.

**How it shows.** In virtual time, a site of two machines and no neighbor has 25 viewers, whose base layers fill its 40 Mbps. Sixteen seconds after one machine crashes, only 17 play.

**Cause.** The survivor cannot tell a dead machine from one that is cut off and still sends, so it sets that machine's floor aside, which is 36% of the link. Admission had counted on the whole link.

**Attempt.** Admission left one floor free at all times. The healthy site then served only 15 of the 25, fewer than it now serves after the crash, so that was not kept. To take the floor back would overfill the link in a cut. It is untried to take back only the part of those viewers who have turned up at the survivor.

**Fixed** in 0.7.0 by [fixed shares](../fixed-shares.md), which take that attempt's side: a site admits only whom it can serve after losing a machine. This one now admits 12, and all 12 play on. The other 13 wait in line before they have begun, and `lumen validate` says so beforehand.

**Test.** `WholeSiteStoriesTest.aFullSiteSendsEveryBaseLayerBesideADeadMachine`, for two to four machines.
