# `retire-tickets` retired a key with which an origin still signed

**Found by** an independent model tester of the operator's tools.

**How it showed.** The origin had been added from another copy of the cluster file. Its tickets were then refused for good.

**Cause.** The `keys` commands read only the file.

**Fix.** `retire-tickets` needs the committed map, except with `--idle-s 0`, which is for a leaked key and asks no origin.

**Test.** `CommittedMapTest.withoutTheLogNoCommandSpeaksForEveryNode`.
