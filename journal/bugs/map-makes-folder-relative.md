# The map made an absolute folder relative

**Found by** an independent model tester of the operator's tools.

**How it showed.** A new site's `data` lay under the folder of the operator's file. The site kept its records beside its own file instead.

**Cause.** Paths were resolved when the file was read, and made relative again wherever they could be.

**Fix.** The map carries them as they are written.

**Cost.** The next `map apply` corrects such a folder in a map of 0.6.0, and prints that. The site's files must be moved before its next start.

**Test.** `MapEditionTest.anAbsoluteFolderStaysSoThoughItLiesBesideTheOperatorsFile`.
