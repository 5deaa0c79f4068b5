# A machine of a slowed run sometimes started no node

**Found by** `StageIT`, in one of four whole runs of the tests.

**How it showed.** With clocks slowed by 1.5, `stage warm-up` said that `origin2` was not ready within 90 s. It did not say why, and the nodes' logs were not kept.

**Wrong guess.** That origin has copied keys, so its readiness was thought to be waiting for the control log. But it is also simply the first node of the second machine. Eleven starts on crowded cores all succeeded.

**Cause.** For each process that it starts, `SlowClock` ran the program `faketime` to learn its library's path. That program makes a semaphore that is named by its process id, and fails if one exists. Every slowed process that is killed leaves one behind. The machine had 93 among 32,768 ids, so about 3% of runs with ten nodes would meet one, and `stage start` then ends with all its nodes. This was reproduced by planting the semaphores. That it caused the one failure is likely, but not proved.

**Fix.** The library is loaded by its path in Debian's package, and the program is not run. `warm-up` now gives the node's last answer.

**Test.** `SlowClockIT`, which plants a semaphore for each id of a new process namespace.
