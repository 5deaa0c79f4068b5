# A repeated `map apply` did not wait for an open fence (fixed)

**Found by** an independent model tester of the changes to [restores](../positions-and-fences.md). `map apply --stopped s1` rightly exited with 3, since a group of registrars had not fenced that machine. Repeated without the option, it confirmed the map, and grants reached 133% of the link.

**Cause.** The command waited only for the fences of the machines on its own command line.

**Fix.** It waits for every fence that the log has around a machine of the running map.

**Cost.** With a group of registrars down, any such fence holds up an edit of shares until that group is named with `--stopped`.

**Test.** `MapApplyTest.aMachineThatIsTakenForStoppedIsFencedInEveryGroupBeforeItsShareIsGivenAway`.
