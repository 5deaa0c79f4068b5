# The dashboard calls an origin with many warnings silent

**Found by** an independent model tester of the clients.

**How it showed.** Copy 1,000 shows into a bucket that answers reads with 503. The origin stayed ready, with a warning for each show in a status of 144 kB. The dashboard called it silent, with no warnings and the note "the JSON cannot be used". With 20 shows it was up, with 20 warnings.

**Cause.** `StoredShows.look` makes one failing part for each show, with no bound, and `Probe.fetch` reads only the first 64 KiB of a status. About 450 such warnings are enough.

**Open.**
