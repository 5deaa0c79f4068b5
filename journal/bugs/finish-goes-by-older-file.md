# `upgrade finish` from an older file shut a trace group out (fixed)

**Found by** an independent model tester of restores. A cluster of 0.6.1 had got a second trace group, and `finish` was run with a copy of the file from before that. It exited with 3 only after its last step. The group then refused to serve, its traces could not be exported, and `status` said to erase its folders.

**Cause.** The command compared the nodes' maps with each other, and never with the map that it went by itself. So it took over the stores of one group, which the log accepts only once, while a registrar founded a map with both.

**Fix.** `finish` needs the committed map. Where the log has none yet, the command's own map takes part in the comparison, and any difference stops it before the gate.

**Cost.** None while it plays. An operator with another file is told to copy the present one.

**Test.** `ReleasedFoldersIT.anUpgradeIsNotFinishedFromAnotherMapOrOlderKeys`.
