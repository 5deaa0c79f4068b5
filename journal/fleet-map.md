# The fleet's map

Every node read its sites from its own copy of the cluster file. Adding one site to 240 meant 240 copies by hand, and a machine that was missed would not trust the newcomer.
[Operating](../docs/tasks/operating.md#changing-the-map) has the rules that came of this.

## Which wins, the file or the log

Only the last of these was built.

| Rule | Why not |
|---|---|
| The log, once it has a map | The released manual says to edit and copy the file, and that would stop working after the first `apply` |
| Whichever changed last | It needs clocks, and a configuration tool that writes an old file again would undo the map |
| A node proposes its file when that changes | Any machine with a half-copied or old file could rewrite the fleet |
| The higher `map_version`, and the file on a tie | `apply` must write one line into the operator's file |

The same number makes two operators safe. The log takes only a version above its own, so the second edit of one map is refused. An edit that was copied by hand is not in the log, so `apply` also asks the nodes what they run on.
It cannot see such an edit at a node that is silent.

The map holds only origins and sites. Registrars cannot be in it, since a node needs them to find the log, and changing them or the trace stores takes restarts in a set order anyway.

## Where a node keeps it

The first plan was to read the node's copy of the control log at the start. But trace stores and further registrars have no copy, a new site's data folder is named by the map, and `lumen up` needs the map to choose JVM options before the node runs.
So each node also keeps it in `<data>/.maps/<id>`, and saves it before it acts on it. That is outside a registrar's folder, whose change time is part of the proof that its disk was not restored.

Copies are ordered by the log's index and not by version, since a rebuilt log can use a version twice.

## Machines that share a link

Grants and seats were already safe with any mix of files; see [the machines of a site](machines-of-a-site.md). Base layers were not. A site's only machine has the whole link as its floor. If it missed the arrival of a second, that one took 64% beside it.

Checking before the commit that the old machines answer leaves a race, so such a map is committed in two steps. First only those machines get it. When they have it on disk, the command confirms it, and only then do registrars and origins trust the new machine.
If the command dies between the steps, repeating it finishes the work.

That was not enough by itself. A machine kept its old floor until its next lease, so one that had the new map and no registrars still used the whole link. An edit now lowers the floor at once.

Two ways remained, and both take an act of the operator: copying files by hand, which was [mended later](bugs/copied-map-overfills-link.md), and naming a running machine with `--stopped`.

## Size

A map of 1,200 sites is 38 kB as it is kept and sent. On ten real nodes and four cores, with the other 1,198 sites absent, `apply` took 15.4 s to add them all, and 9.9 and 7.8 s to change one link. On two cores, adding them took 21.5 s. It has not been run with more than three edges alive.
