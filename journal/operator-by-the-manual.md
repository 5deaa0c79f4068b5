# Operating by the manual

**The problem.** Regions, roll-outs, monitoring and the causes of blur were each tested by whoever built them. That does not show that somebody else can use them. So a model tester who had read only the README and `docs/` did each task, and read the source only afterwards.

**The setting.** The release archive ran as an ordinary user, on loopback, on six cores that other work kept at a load of 60 to 160. So no time here is a measure of speed. The main cluster had 17 nodes with TLS: six sites in three regions, and two groups of registrars. Twelve viewers played through the release's Java library, at a byte scale of 0.01.

## What was done

| Task | Outcome |
|---|---|
| The README's demo and `simulate` from a fresh clone; the walk-through's other steps from the archive | Every promise held, and the drained viewer did not stall |
| `init --regions` and `validate` | With two regions it named both majorities at risk, and with three none |
| Two registrars of the second group stopped | Its 4 viewers fell to the base layer, the other 8 kept their levels, and sales went on |
| Two of the first group stopped | The other way round, and sales got 503. One alert fired |
| A region of five nodes stopped | All 12 viewers kept their sharp tiles, and none stalled. One alert fired |
| Sales by title, with a location | Each got a home in its own region. Six kinds of bad input got 400 or 404 with the cause |
| A heat map of six viewers, one of whom looked backwards | That viewer was gone from both origins' maps as soon as its delete had ended. After a second delete there was no map |
| `restart --with`, where one site was not started again | It stopped at that site, for which one alert fired. With `--since` it took only the remaining six nodes. Nobody stalled |
| `upgrade nodes` from 0.6.1, on ten nodes with six viewers | It stopped at a site that came back with 0.6.1, then at an origin that stayed down, and then finished. Nobody stalled |
| New certificates, and new credentials for the storefront and the operator | `status` named the one machine that lacked them. Old and new credentials both sold until the old one was retired |
| The viewer port's `/ready` | 200 to GET and HEAD, and also to GET with either group of registrars down |
| Why it was blurred | `seat`, `price`, `decoders` and `cpu` each appeared with its cause; the dashboard's 12 viewers and mean level were right |
| `plan`, a showing, and the list of warm shows | It named too few places, and disks that were too small. The sites fetched the showing's show by themselves |

## What failed

| Finding | What was done |
|---|---|
| The viewers of a lost group changed site once a second, all round the fleet: 122 moves each in two minutes. `seat` then counted only two thirds of their time | [The player waits longer after each such move](bugs/seatless-viewers-hop.md). In one repeat, each moved 5 to 7 times in 115 s, and `seat` counted 108 to 111 s. All were sharp again after the registrars' return |
| After `keys rotate-tickets`, `status` exited with 0 while a site lacked the key. It objected only once a ticket had been signed with it, which is too late | A node's status names its newest ticket key, and `status` compares that. `RollOutTest` |
| That site then raised two alerts, for its part and for its readiness | A node that is not ready stands for its parts. `AlertRulesTest` |
| `restart ID --with` did not run the command for a node that was down, such as the one at which a roll-out had stopped. The manual offered it for a changed address too, where the node is as silent | It runs the command, and takes a process that has started since for the new one. `FleetRollOutTest` |
| With every site silent, `viewings` said that none were found, and to check the spelling | It says only which records are missing. `RollOutTest` |
| `map apply` and `upgrade finish` refused `--json` | They take it. `MapApplyTest`, `DeletesImportTest` |
| A set list's error named its last bad line | It names the first. `CaptionsTest` |
| The manual's command for the sample player failed in the archive. It did not say that a failed node must be started before a roll-out goes on, why `route` shows 100% for a site that has only the base layer, or what the region `around s1` is | The manual says so |

**A wrong guess.** In the walk-through the sample player fell from level 5 to 3 just as the drain was undone, with no cause of blur. It does so with no drain too: it turns its head, and goes on printing the level of the same tile. The manual now says that.

Three things stay as they are. A whole roll-out still refuses to begin while a node is down, even with `--with`, since somebody should look at that node first. `--dry-run` does not foresee that a skipped node will stop a later wave. And with a `byte_scale`, `plan` scales bytes but not links.

On these starved cores the demo once ended with "Viewing records are missing", for the site that it had just started again. Its verdicts were not affected.

## What was not run

- No container engine runs on the machine, so the image was not built, and the manifests were not applied. One edge ran as user 7100 from only the files that the Containerfile copies, with no home and a read-only cluster file.
- `restart --with` for a changed address, systemd, several machines, a real balancer and a table of address ranges.
- The causes `link` and `sources`, a showing with viewers, and the dashboard's page of heat maps.
- `./lumen test` and `demo --video`.

## The storefront, by the manual

An earlier model tester, who also had only the manual, took a film of two cameras with chapters and captions from its master to a sale, a viewing in a page of their own, a refund and a report, with TLS. That was not repeated here.
