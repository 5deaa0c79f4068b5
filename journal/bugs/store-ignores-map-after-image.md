# A trace store stays on a map that a restore has lost

**Found by** an independent model tester of the core.

**How it showed.** The map was edited twice after an image of the registrars' and the origin's disks, and the image was put back. The next `map apply` exited with 2, and blamed edits in a store's unedited file.

**Cause,** by reading. `MapEdition.replaces` compares bare indexes, which a log on a restored image uses again.

**Open.** No fix has been tried, and no test shows it. Whether `--overrule-files` helps is not known.
