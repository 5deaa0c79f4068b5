# The steps for removing a group export nothing, and then erase it

**Found by** an independent model tester of the operator's tools.

**How it showed.** The manual edited the file first, so the export did not read the group.

**Cause.** The steps had never been run in order.

**Fix.** They now back up with the old file once the sites have left the group, and restore into the groups that stay.

**Cost.** None.

**Test.** `StoreProceduresIT`.
