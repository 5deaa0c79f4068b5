# Two tests of full disks failed for an ordinary user

**Found by** a run of `./lumen test` as an ordinary user.

**How it showed.** `mount -o remount` ended with "bad option" in `FullDiskTest`.

**Cause.** `mount` passes the present options on. They name the user's real id, which the test's own namespace does not map. For root they name none.

**Fix.** The remount ignores the present options.
