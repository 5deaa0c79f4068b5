# `validate` passed a file on which no store could become ready

**Found by** an independent model tester of the operator's tools.

**How it showed.** The only group's stores were given new ids, and `keys rotate-nodes` made their certificates. `validate` exited with 0, and the stores then refused to begin from nothing.

**Cause.** Only `keys issue` asked [whether the last group had been swapped](group-swap-forgets-deletes.md).

**Fix.** `keys rotate-nodes` asks too, before it gives a store its first certificate. `validate` then misses that certificate.

**Rejected.** Having `validate` ask. Stores with data start well on such a file, as they must between the removal of the first group and `traces forget`, and `validate` cannot see their folders.

**Limit.** With `security: plain`, `validate` looks for no certificates, and still passes the file.

**Test.** `RollOutTest.storesThatCouldNeverBeReadyGetNoCertificates`.
