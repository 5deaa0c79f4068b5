# A rebuild does not ask the sites that came with `map apply`

**Found by** an independent model tester of the operator's procedures.

**How it showed.** Two registrars lost their disks, and with them their copy of the map. `control rebuild` took the third one's older log, though a running site had a later revocation.

**Cause.** The member asked the nodes of its own file, which nobody has to keep current.

**Fix.** It takes up the map in the copy that it has chosen. If that names further nodes, it asks all again and chooses anew.

**Rejected.** A list of nodes from the command: the operator's file may be old too, and a new first group rebuilds with no command.

**Test.** `LogRestoreStoriesTest.aNewGroupWaitsForTheSiteThatAloneHasAChange`.
