# A switch of cameras lost the viewer's place

**Found by** an independent model tester of places and cameras, on real processes.

**How it showed.** At a full site, a viewer switched to a camera with a larger base layer. Somebody from the line got her place, and she stalled for good.

**Cause.** The site priced her kept place at the new rate, and so could not give it back. The player did not take a full site for a refusal of the camera.

**Fix.** The site keeps the old place when it refuses the difference. One second after the first refusal, the player reports `cameraRefused` with `NO_ROOM`, and dials that site for the old camera. A player of 0.7.0 does not, so the site puts it first in line for the difference.

**Cost.** `PlayerException.Kind` has a new constant.

**Tests.** `CamerasTest.aCameraThatFindsNoRoomIsGivenUpAndThePlaceIsTakenBack` and the two after it; `OnePlaceTest.aPlayerThatInsistsOnTheLargerCameraGetsTheNextRoomThatComesFree`.
