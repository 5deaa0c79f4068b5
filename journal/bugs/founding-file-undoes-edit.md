# The file that founded a cluster undid a colleague's edit (fixed)

**Found by** an independent model tester of the operator's tools. One operator lowered a site's `link_mbps` from a pulled copy. Another then applied an edit of the founding file, which set the link back, with status 0.

**Cause.** Only `map apply` and `map pull` noted which map a file is based on. The founding file had no note, and so passed for a template that was just filled in, which may be applied unasked.

**Fix.** A registrar, and any command, notes it beside a file that says the founding map while that is the cluster's.

**Cost.** A script that fills its template into the founding file's own path is now refused after somebody else's edit, as it already was from its second run on. A copy that no command has read before the first edit still counts as a template.

**Test.** `MapApplyTest.neitherTheFoundingFileNorACopyThatACommandSawUndoesALaterEdit`.
