# Picking an unpublished camera stalled the one that played

**Found by** an independent model tester of the core, on real processes.

**How it showed.** A neighbor was down. A viewer picked an unpublished camera twice, and the picture stalled.

**Cause.** Nothing fetched the old camera while the player waited 3 s for the dead site's word. By then its dials were spent, and its own site was marked as failed.

**Fix.** A switch is given up one second after its first refusal, of either kind, unless another site has welcomed it. The dial back to the old site is always allowed.

**Cost.** If the own site wrongly lacks a camera, a neighbor has 1 s to welcome the player, where it had 3.

**Tests.** `CamerasTest.anUnpublishedCameraIsGivenUpEachTimeWithoutWaitingForADeadNeighbor`.
