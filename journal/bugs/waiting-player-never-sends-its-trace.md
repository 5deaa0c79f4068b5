# A player that waited in line never sent its trace

**Found by** an independent model tester of the core, on real processes.

**How it showed.** A viewer's site crashed, and its only neighbor was full. It played out its buffer, waited there, and was closed. The trace since the crash was thrown away.

**Cause.** `UploadRoute` sent nothing while no site played.

**Fix.** It sends on the connection on which the player waits, which a site keeps as a standby that takes uploads.

**Cost.** None.

**Tests.** `CamerasTest.aPlayerThatWaitsInLineSavesItsTraceThere`.
