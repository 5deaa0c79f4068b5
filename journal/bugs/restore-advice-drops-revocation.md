# The rebuild that `status` names after a restore can erase a revocation

**Found by** an independent model tester of the control log's fixes.

**How it showed.** Take a disk image of the machine that runs the registrars and origins. Revoke one viewer, stop the site `s1`, and revoke a second viewer, which exits with 0. Stop everything, restore the image, and start that machine before the sites. `lumen status` says of `s1` "Run 'lumen control rebuild --from s1' to keep them", and the same of `s2`, with nothing to tell which copy is the later. `control rebuild` alone is refused, since the log works. With `--from s1` it exits with 0 and no warning, `s2` gives up its copy, and both sites admit the second viewer. If `s1` stops after that revocation, it holds.

**Cause.** `LogReplica.refuse` has each node name itself, however old its copy is. With `--from`, `LogRebuild.renumber` drops what other copies have, even one that simply continues the chosen copy, and does not say so.

**Fix.** `--from` now chooses between copies that have parted. If a follower's copy continues the named one, the rebuild takes the longest such, and says whose it is.

**Test.** `LogRestoreStoriesTest.aRebuildFromOneSiteKeepsWhatAnothersCopyAddsToIt`.
