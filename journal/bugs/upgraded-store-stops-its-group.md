# Upgrading a store beside a dead peer stops the group's saving

**Found by** a tester of the control plane, on real processes.

**How it showed.** With one store down, a second that restarted on 0.7.0 never became ready.

**Cause.** Registrars took over 0.6.1's note in shared memory and stores did not, so the restart counted as a reboot.

**Fix.** A store spends that note at its first start.

**Test.** `OldStoreWitnessTest`.
