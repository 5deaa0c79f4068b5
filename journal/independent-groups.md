# Groups of registrars without the first

**Problem.** A seat needed two yeses from its own group and two answers from the first, which thereby decided which list of groups was in service. With a whole second group running, two killed first registrars took every viewer from 12,513 bytes a second of sharp tiles to 0, within 0.3 s. Nothing checked where those three stood: `validate` passed a fleet with all of them on one host.

The first group's word did one job. Under two lists a viewer can fall to two groups, and each would seat it. So the question was who else can keep two lists apart.

## Options

None of the first four was built. Each failed on paper.

| Option | Why not |
|---|---|
| Drop the check, since every registrar compares a site's list with its own | A group that has not heard of a new list goes on serving the old one. The test below finds two seats within 200 seeds |
| A majority of all groups confirms the list | Majorities of different lists need not meet, and of two groups neither may be lost |
| A registrar serves only once it has heard every group agree, and remembers that | A cold start with one dead group would blur all the others, which it did not before. To inherit the word from a peer lets one laggard and one old disk bring an old list back |
| Consistent hashing, so that only a new group need wait | Release 0.6.1 hashes by remainder, and the two must agree during an upgrade. A registrar without a disk also cannot know that it is new |
| **Sites go by their copy of the log, and a new list is confirmed only once every site has stopped** | Chosen |

The last needs no new mechanism. [Fixed shares](fixed-shares.md) already have rights fall everywhere before they rise anywhere, and a site already does nothing before it has caught up. `map apply` only had to count every edge among those that get such a map first. Registrars are unchanged, and their own comparison remains as a second guard. [The design page](../docs/design/seats.md#several-groups) has the argument.

**What it costs.** A change of groups now needs every origin and site to answer, or to be named as stopped. And edges stop granting at the `apply`, where they used to stop a few seconds later, at the registrars' restart. Edges still need a restart for a new list. To move their seats to a new list while they run looks like 30 lines, and was not tried.

## What else assumed one fate

- A site called itself cut off once most of its viewers had no registrars. With one of two groups lost that is a toss of a coin at every site, and such a site takes no guests. It now also has to have lost every group.
- Readiness, and the offer of room to newcomers, went by the first group. They now go by any.
- Siblings that cannot reach each other still talk only through the first group. Their shares are safe without it.
- The first whole map follows the upgrade's gate by a moment. A first draft granted nothing in that moment, which would have blurred the fleet at `upgrade finish`. A site now goes on as it was.

## Tests

`GroupFaultsTest` plays 200 histories of 150 steps, with three sites, twelve viewers and five lists. Sites hear the log late or never, any node restarts on any list that it ever had, and a group that has left runs on. No viewer had two seats. With any one of the four rules left out, some viewer has. The log in those histories is a model, so `LostGroupTest` does the same once on sockets, with a real log and a real site.

A group that lies within one region still blurs its share of every region's viewers, since a name picks the group and not a place. A viewer's group cannot follow its place, which changes. So `validate` warns of such a group.

## Measured

`scenarios/faults/lost-region-and-backend.yaml` loses one of three regions after 12 of 40 s, with two groups of each kind. These are simulated figures of the four sites in the other regions, which also take in the lost region's viewers. Nobody stalled.

| Lost | Mean, dB | `worst5_db` |
|---|---|---|
| Nothing | 42.0 to 42.5 | 40.8 to 41.4 |
| The region's sites | 40.6 to 40.9 | 38.9 to 39.2 |
| Also an origin, and one member of every group | 40.6 to 40.9 | 39.0 to 39.2 |
| The same, but with two of the first registrars | 37.6 to 39.1 | 29.5 to 29.6 |
| That in release 0.6.1 | 33.5 to 33.6 | 29.4 to 29.5 |

On real processes, with two groups and two first registrars killed for 15 s, the second group's two viewers went from 12,353 and 12,720 bytes a second of sharp tiles to 11,656 and 11,672. The first group's two got none.
