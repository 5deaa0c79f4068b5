# `~/films` made a folder named `~`

**Found by** an independent model tester who followed the manual.

**How it showed.** `validate` passed the path, and `publish` filled that folder beside the cluster file. `--out=~/DIR` did the same.

**Cause.** Nothing but a shell expands it.

**Fix.** A path in a cluster file or an option that begins with `~` or `$` is refused, unless something of that name exists. Stored maps are read as before.

**Test.** `TypedInputTest.aPathThatOnlyAShellWouldExpandIsRefused`.
