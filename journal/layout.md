# Four folders, and two jars

**Problem.** Sixteen modules lay side by side, every server carried the lab's code, and 18 class names were used twice.

The modules moved under `core/`, `client/`, `server/` and `lab/`, and 45 classes were renamed, in two commits that change no logic. `scenarios/small.yaml` and
`scenarios/faults/site-crash.yaml` gave the same simulated `report.json`, byte for byte, before and after. Java packages kept their names, since plug-ins and players import them.

| How to keep the lab off a server | Cost | |
|---|---|---|
| Two whole jars | 75 MB more in the archive | Not built |
| `lumen.jar` for the server, and a small jar for the lab | A plug-in that compiles against `lumen.jar`, as the manual says, would break | Not built |
| `lumen-server.jar`, and a `lumen.jar` of 1.6 MB that names it in its manifest | Whoever copies `lumen.jar` must copy both | **Chosen** |

The lab's commands are found through `Extension`, a service that the server's jar lacks. An edge takes the lab's jar only to play another policy.

Running the tests of whole processes four at a time took 12 minutes on a busy machine, against 17 in turn for fewer tests. It is not the default: tests pick free ports at random and bind them seconds later,
which by estimate would fail one run in fifteen.

## The node's module, in layers

**Problem.** `server/node` had 215 classes in packages that depended on each other in circles, and eight packages of the product had over 30 files, one of them 55.

A small program on javac's own tree API listed every reference between two files, down to the member. With that list a proposed layout could be judged in a second: which borders it would cross in a circle, and which members would have to become public. Only three references stood against nine layers. `LocalFolders` took a folder's name from `ControlServer`, and two clients took paths from `MapFeed`. They were moved first.

The same list then drove the move: 1,079 files changed, and 1,064 classes and members became public. It compiled at the first try, and `scenarios/small.yaml` gave the same simulated report, byte for byte.

| Choice | Why |
|---|---|
| No module for readers of old formats | Each reads the insides of the part that it converts, so it would close a circle. They are in packages named `upgrade` |
| No module for the operator's clients | Each needs only the part that it speaks to, and lies beside it |
| Viewings keep the package `edge.viewings` | As `viewings` they made a circle with `edge`, since they use the cache and the edge uses them |
| Test fixtures in `src/fixtures` | A test jar cannot be built when tests are skipped, as the launcher's build does |

**What it cost.** Splitting a package makes its insides public. The player's are left out of its Javadoc, but a program can now reach them. The packages within the player, the simulator, the rig and the origin still refer to each other both ways.
