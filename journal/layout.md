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

## The size of release 0.7.0

The goals were a product no longer than 0.6.1's, no package of over 30 files, and no class name used twice. **The first is missed, by 12%.** The product is every text file under `src/main` in `core`, `client` and `server`:

    git grep -I -c '' COMMIT -- core client server | grep /src/main/ | awk -F: '{n += $3} END {print n}'

| | 0.6.1, `06140673` | 0.7.0, `0165f810b` |
|---|---|---|
| Lines of the product | 117,596 | 131,812 |
| Of them in `server` | 97,252 | 109,560 |
| In `client` | 16,690 | 17,852 |
| In `core` | 3,654 | 4,400 |
| Files in the largest package, with the lab's | 51 | 29 |
| Class names used twice, with the lab's | 6 | 0 |

The last two rows leave tests out, as `ModuleBoundariesTest` does. With them one package has 35 files, and five names are used twice.

The packager grew by 2,900 lines, the commands by 2,400 and the origin by 1,600. Imports grew by 1,800 in all, partly since packages were split.

**Dead code is not the cause.** A search of the compiled classes for methods that nothing calls removed four, and one class of the lab. The form of reports between sites that only 0.6.0 read went too. A search for repeated runs of six lines found, at the top of its list, only declarations of fields and options. These stay:

| What | Why |
|---|---|
| Unused members of the player's interface, such as `VideoClip.MIME_TYPE` | Applications may call them |
| About 20 members of the servers that only tests call | Each is a few lines, and a test's way to a state |
| Readers of old tickets, keys, folders and backups | Stored data of every release must open |
