# A keeper's short pause stopped every grant of its site

**Found by** an independent model tester of sites with several machines.

**How it showed.** After a pause of 0.45 s at the keeper, the well machine granted nothing for about 0.7 s.

**Cause.** After 0.3 s of silence the other machine claimed the seat with a higher rank, and dropped the claim when it heard the keeper again. The registrars remember a claim for a lease, and refused the keeper's renewals meanwhile.

**Fix.** A challenger outranks only after 0.7 leases of silence, and then goes through with it. On real processes, the longest gap after twelve such pauses was 0.08 s.

**Not chosen.** Waiting a whole lease. The seat can lapse after three quarters of one, and a machine that restarts on a file from when it was alone could take it first. And any wait by itself only moves the gap to pauses that are a little longer.

**Cost.** A keeper that is cut off from its siblings alone is replaced 0.4 s later, at the usual lease.

**Test.** `LinkLeaseTest.aKeepersPauseHardlyInterruptsTheOthersGrants`.
