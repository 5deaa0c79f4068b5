# An editor's captions came an hour late

**Found by** an independent model tester who replayed faults reported to other players.

**How it showed.** In a show of 62 minutes, captions that counted from 01:00:00 were taken, and 60 of 62 were dropped.

**Cause.** An offset was suspected only if every caption lay after the end.

**Fix.** Captions that begin after an hour and run past the end are refused. If they fit they may be right, so they are taken with a note. We shift nothing, since the offset would be a guess.

**Cost.** True captions that begin after an hour must be cut to the show's length first.

**Test.** `GivenCaptionsTest`.
