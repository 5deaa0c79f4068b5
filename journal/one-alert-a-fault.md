# One alert for one fault

**The problem.** Two dead registrars in a cluster of ten nodes fired two alerts and left 13 more pending, since every node said in its own words that it missed them. Alerts named nodes only by address.

**The decision.** The rules leave out what follows from another alert's fault, and `lumen targets` gives each node its id, role, site and region.

| Option | Outcome |
|---|---|
| Alertmanager's inhibitions | Not built. It is the usual way, but needs a second program and a second file, and Prometheus's own page would still show all 15 |
| Silence every ticket while any node is down | Not built. A large fleet always has a node down, and a failing disk would never be reported |
| Match each failing part to the node that is down | Not built. Only trace stores name their parts after nodes |
| **Mark the parts that fail by another node's silence,** and silence only those | Kept. `FailingParts` already knew which they are, so this is one more gauge |

The price is that a cut link raises no alert of its own while any node is down. Stalls and lost quality are never silenced, so a cut that viewers feel still pages.

`MonitoringIT` freezes a trace store, and then two registrars, under a real Prometheus, and sees one alert each time. It does not wait out the longer `for` times, and no test takes down a whole region.
