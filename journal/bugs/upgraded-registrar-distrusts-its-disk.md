# A registrar distrusts its own disk after an upgrade

**Found by** an independent model tester of the operator's procedures.

**How it showed.** After an upgrade from 0.5.0, one registrar was down and another was restarted on its own folder. It waited for both others, so nothing could be sold.

**Cause.** The seal of a member's disk holds the change time of the folder above its log. The upgrade renames `access.json` there, after the seal was written.

**Fix.** A voting member looks at its seal four times a second, and renews it. That covers any other file that is written beside the log too.

**Test.** `ControlLogIT.aMemberTrustsItsDiskThoughAFileWasWrittenBesideItsLog`.
