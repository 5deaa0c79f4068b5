# Five faults of the dashboard's page, and one of `generate`

**Found by** an independent model tester of the dashboard.

| Fault | Cause | Fix | Test, in `DashboardFiguresIT` |
|---|---|---|---|
| "cannot send to" buried "went silent" | Every neighbor of a dead site has such a line, and they were in the nodes' list | They are with the other moves | `movesThatFailDoNotBuryACrash` |
| Warnings squeezed the map to under 90 px at 1280 x 800 | The map alone could shrink | It has a least height, and the warnings scroll | `aMachinesMapCanBeReadOnALaptopWhateverItWarnsOf` |
| A search for `s1` found every site | A region with no name is called "around s1" | Such names are not searched | `theSearchKnowsTheStatesByTheLegendsWords` |
| A site of several machines had no total | Each figure was a machine's | Its heading has the site's viewers | `anAddressThatNamesASiteShowsOneOfItsMachinesAndAWrongOneSaysSo` |
| It had no firework with under 10 viewers a machine | Each machine's crowd was judged alone | Such a machine goes by its whole site's gazes. Larger ones do not, since in a large fleet their siblings' answers are seconds old | `machinesWithFewViewersEachSeeTheirSitesFirework` |

`generate site_edges=3,1,1` was refused, since that key was missing from the command's list of lists.
