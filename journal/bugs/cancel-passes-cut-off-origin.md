# `showing cancel` succeeds past an origin that is cut off

**Found by** an independent model tester of the core.

**How it showed.** An origin and a stopped site were behind a partition, on loopback. The command exited with 0. The site then started, and served a cancelled ticket.

**Cause.** The command asked no origins, but a stale one can vouch for a starting site. `revoke` asks them, and exits with 3.

**Fix.** It waits for every origin and site, by the same code as `revoke`.

**Cost.** While an origin is silent, the command takes 5 s longer and exits with 3. The showing is cancelled all the same.

**Test.** `ControlLogIT.andTheOriginThatCouldVouchForAStartingSite`.
