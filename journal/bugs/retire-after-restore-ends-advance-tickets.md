# After a restore, `retire-tickets` ends tickets that have not opened yet

**Found by** an independent model tester of the commands.

**How it showed.** A ticket for next month was sold after a backup. The cluster was restored, and its key was rotated and retired as usual. The ticket never worked.

**Cause.** The restored log had lost the record of how long the key's tickets last.

**Fix.** Once in each new generation, an origin records the longest possible ticket for every key that could have signed. Until it has, `retire-tickets` retires nothing.

**Rejected.** Doing so as the jump in the index is applied would change what stored entries do.

**Cost.** After a rebuild those keys stay for 373 days, unless they are retired with `--idle-s 0`.

**What was left.** A restored disk image begins no generation, and nothing on it tells it from a reboot. Keeping the keys after every reboot would mean that a cluster on one machine never retires one. So the manual had the operator rebuild the log after such a restore, until [a later fix](restored-image-lets-keys-retire.md).

**Test.** `ControlLogIT.afterARebuildTheKeysThatCouldHaveSignedAreKeptForTheLongestAdvance`.
