# `warm --replace` pushed out the version on sale

**Found by.** An independent model tester of the shows.

**How it showed.** Only one of a title's two versions fitted. The command exited with 0 and left the older.

**Cause.** It warmed the newest first, and took its loss for a side effect.

**Fix.** With `--replace` the newest goes last. A version that pushes out another of the same command fails it.

**Test.** `WarmIT.ifOnlyOneVersionFitsItIsTheNewestAndTheCommandFails`.
