# Commands told the operator to erase a running site

**Found by** an independent model tester of the operator's tools.

**How it showed.** With the registrars and origins down, `viewings` and `traces delete` said that a site which another operator had added had left the cluster, and advised erasing its folder.

**Cause.** They compared the log's list of sites with [the file's old map](commands-go-by-old-file.md).

**Fix.** The list and the map come from one copy of the log, in one answer. Without that answer no site is called removed.

**Test.** `CommittedMapTest.withoutTheLogNoCommandSpeaksForEveryNode`.
