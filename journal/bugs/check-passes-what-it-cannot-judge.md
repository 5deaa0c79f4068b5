# `lumen check` passed records that it had not judged

**Found by** an independent model tester of records, and then by a model that showed each rule a bad record.

**How it showed.** Two machines of a site each granted 80% of its link, and one was killed before its log had a line. The check exited with 0.

**Cause.** `RecordedGrants.addTo` left out a log with no `clock` line, with the grants that viewers held, and nothing said so.

**Fix.** Such grants are undecided. The search for more of the kind found these, which all passed too:

| Record | Now |
|---|---|
| A log's `clock` lines contradict each other, and only the nearer one keeps the sum in bounds | Undecided |
| A chunk is on no store, and only another group may have lost its disks | Undecided |
| A machine that shares its link was not killed, and has no log | Refused |
| A fault names a site of several machines, so no resume is timed | Refused |
| A second `showing` line moves the start, to allow a jump | Refused |
| Nothing was due, played or granted | Refused |
| A held grant is missing from the middle of a killed site's log | Violation |
| A viewer starts before its showing, or stays in the lobby after it | Violation |
| A viewer hurries into a segment whose base layer has not come | Violation |
| A chunk's one copy is on a store that two groups list | Violation |

**Test.** `MachinesOfASiteTest`, `ShowingRecordTest`, `TracesTest`, `LinkCapacityTest` and `MissingEvidenceTest`. Thirteen of their cases failed before.
