# `warm --replace` of a title evicts one of its own versions, though all would fit

**Found by** an independent model tester of the fixes to films, traces and warming.

**How it showed.** A disk holds two shows, and had one other, which two viewers were watching. A title with two versions was warmed with `--replace`. The second version evicted the first, which fell from 24 MB to 2, and the other show stayed whole. The command exited with 3, and said that the site has no room for all the versions.

**Cause,** by reading. The command gives one order for each version, as it does for twins. In `WarmPlan.displaces`, the first loses its lead to the second as soon as it is carried out, and is then the least watched show.

**Fix.** Each order of a command with `--replace` names that command's shows, and keeps its lead while the last order to replace is for one of them.

**Other ways.** Grouping by title needs no label. But an old version that nobody orders any more would then outrank a watched show.

**Test.** `WarmPlanTest.theVersionsOfOneCommandReplaceOthersTogether`.
