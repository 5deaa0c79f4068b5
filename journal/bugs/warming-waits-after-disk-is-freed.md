# A warming stood still for 30 minutes after a full disk was freed

**Found by** an independent model tester of the operator's tools.

**How it showed.** A full file system stopped a warming, and the site advised making room. Once there was room, the standing order still fetched nothing.

**Cause.** A try on a full disk evicts all that it can, so the site rested for 30 minutes, whatever happened meanwhile.

**Fix.** `WarmSetbacks` notes the free space at the failure, and looks again every second. Once it has grown by what the show lacked, the usual rest of 20 s applies.

**Other ways.** A shorter rest would keep emptying the cache of a disk that stays full. The free space alone proves nothing, since a quota may be what ran out. A raised quota still takes the 30 minutes, or a repeated command.

**Test.** `WarmSetbacksTest`.
