# One owner of the map

This replaces the rule of [the fleet's map](fleet-map.md), by which the higher version won and a node's file won a tie.

## The problem

A node's list of the fleet had two owners, so that files could still be copied by hand. Fourteen recorded bugs came from that: [commands that went by an old file](bugs/commands-go-by-old-file.md), [a copied file that overfilled a link](bugs/copied-map-overfills-link.md), and so on. Each added a rule. `map apply` surveyed the nodes for edits that the log had never seen, and could not see one at a silent node. It also wrote a version and a list of digests into its own input, so a file that a script made from a template could be applied only once.

## Who writes the first map

| Option | Why or why not |
|---|---|
| The first `map apply` | Until then files count, so most clusters would keep both owners for good |
| `lumen up` and `upgrade finish` | A new cluster under systemd runs neither |
| **Each first registrar proposes its own file's, whenever the log is past the gate and has no whole map** | Chosen. One rule serves a new cluster, an upgrade, and a restore from before either. The log takes the first |

A map of 0.6.1 has no groups, and that tells it from a whole one. Against it the old rule holds, so nothing changes for a node until the gate. The founder takes the old map's folders as they are written, since a site whose own file does not list it runs on those. `upgrade finish` refuses while nodes run on different maps.

## What stays in the file

The plan had all groups of registrars in the log. **The first group cannot be:** it is how a node finds the log. If two of its machines come back at new addresses, no map can be committed that says so. So it comes from the file, and its ids are guarded by the keys as before. A file that names other first registrars than the map speaks for all the groups until it is applied, which keeps the procedure for moving the log.

## Not undoing a colleague's edit

The version in the file did this, and `apply` may no longer write it.

| Option | Why or why not |
|---|---|
| No guard, as in `kubectl apply` | An old file would silently put back a link's old rate. That was refused before |
| `map_version` as a condition that nobody updates | The operator's own second edit is refused |
| Update it only in a file that has it | The input is still written to |
| An option that names the expected version | Nobody gives it |
| **A hidden note beside the file, of the map that it was last applied or pulled as** | Chosen. A file with no note is a template, and is applied |

What is lost: a copy of the founding file that has never been applied or pulled counts as a template, and can undo an edit. It cannot remove a running node, and every change is printed.

The same note tells `lumen up` whether a file that differs from the log is an edit to apply or only old, and tells `keys` whose address to put into a certificate.

## `lumen up`

It applies an edit as the operator would, and first stops the nodes that leave. An edit that was made while the cluster was down is applied once the log runs, on the old map, and the nodes that need it are then restarted. Writing the edit into each node's kept copy would have been quicker, and would have made the file an owner again.

The first form failed when every port was changed while the cluster was down. It found the nodes to restart by asking them, at their new addresses, where none was listening yet. It said that all ten were ready while seven could not be reached. Now a node that moves is stopped before the commit, like one that leaves.

## Not built: grants without the first group

Every site still needs a majority of the first group to grant, since that confirms that it has the list of groups that is in service. The log's owning that list does not replace this. A site and a group that are cut off together, and that started on kept maps, would agree on an old list while another site seats the same viewer elsewhere.

A safe form has three rules. A site stands alone once the first group has confirmed its list. The first group serves a new list only after most of each old group has stopped serving the old one. And a further registrar that starts serves nothing until the first group confirms its list. That is a new protocol among registrars, which today never speak to each other, and it needs the model checked again. One group holds 987,000 seats on a core, so few fleets have a second, and we left it.
