# Closing the player threw an earlier camera's trace away

**Found by** an independent model tester of places and cameras, on real processes.

**How it showed.** The trace stores were down while a viewer switched cameras. They came back, and the new camera's trace was saved. When the application closed the player some seconds later, it waited its 2 s without one upload, and the first camera's chunks were lost.

**Cause.** `EarlierCameras` rested 5, 10, 20 s and so on after each round of sites that failed, with no limit. Nothing ended a rest. A superseded player had the same loss with no fault at all: its last round was only for the camera that it was fetching.

**Fix.** A player that leaves or is superseded gives each earlier camera a fresh round at once. Any chunk that is saved at a later try ends the rests too, since it shows that the fault is over. Each camera has its own rest, of at most 80 s, so an unpublished one holds no other up.

**Cost.** While a camera's chunks cannot be saved, the player dials up to four sites every 80 s for it. The gaps used to grow for ever.

**Tests.** `CamerasTest.leavingSendsTheTraceOfEveryEarlierCameraThoughItsLastRoundsFailed` and the two after it.
