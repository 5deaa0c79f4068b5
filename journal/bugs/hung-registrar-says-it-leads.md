# A registrar whose disk hung went on saying that it led

**Found by** an independent model tester of the control log.

**How it showed.** With the leader's file system frozen, the other two elected another and went on. The frozen one stayed ready with no warning, and two registrars reported `lumen_control_leads 1`.

**Cause.** The log's health was reported by the log's own thread, which is the one that waits for the disk.

**Fix.** `LogWatch` asks that thread from another. After a second with no answer the node stops claiming to lead, and after five it is not ready. A member also syncs one byte every 2 s, since an idle log would not notice its disk until it was needed.

**A wrong first try.** The claim to lead at first ended only after the five seconds. On real processes the probe's warning came sooner, and the node was then both not ready and leading.

**Cost.** One thread in each node that has the log, and one sync every 2 s at three registrars.

**Test.** `LogWatchTest`.
