# A repair in a bucket left a damaged file

**Found by** an independent model tester of films and their sale.

**How it showed.** The store's disk had damaged a pack, which it still listed with its old ETag. Publishing again said that the file was there already.

**Cause.** The upload compared tags, and read nothing.

**Fix.** If the prefix has a manifest or a date, every file is read back, and sent again unless it has the right bytes. An upload that was merely interrupted still goes by the tags.

**Cost.** A repair downloads the show.

**Test.** `OddBucketIT.aRepairSendsAFileThatIsListedAndCannotBeRead`.
