# The dashboard calls an origin with many warnings silent

**Found by** an independent model tester of the clients.

**How it showed.** Copy 1,000 shows into a bucket that answers reads with 503. The origin stayed ready, with a warning for each show in a status of 144 kB. The dashboard called it silent, with no warnings and the note "the JSON cannot be used". With 20 shows it was up, with 20 warnings.

**Cause.** `StoredShows.look` makes one failing part for each show, with no bound, and `Probe.fetch` reads only the first 64 KiB of a status. About 450 such warnings are enough.

**Fix.** The dashboard reads up to 4 MiB. A status lists 2,000 failing parts and counts the rest, which the log and the metrics name. A first bound of 50 was dropped, since it hid which shows of an ordinary catalogue fail.

**Test.** `DashboardTest#anOriginWithThousandsOfWarningsIsNotSilent` and `FailingPartsTest#aStatusCountsTheWarningsPastTwoThousand`.
