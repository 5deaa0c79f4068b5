# A trace store stayed on a map that a restore had lost

**Found by** an independent model tester of the core.

**How it showed.** The map was edited twice after an image of the registrars' and the origin's disks, and the image was put back. The next `map apply` exited with 2, and blamed edits in a store's unedited file. With `--overrule-files` it exited with 3, and the store stayed on the lost map.

**Cause.** A node took a map only if its index was higher, but a log on a restored image uses indexes again. Sites, the dashboard and `lumen up` had the same rule. `map apply` also counted a node as done if it named any higher version.

**Fix.** A node that is told of maps which cannot follow from its own asks for a linearizable read of the log. If that lacks its map too, it takes the log's. A copy that only lags thus takes nobody back. A node also names its map's content when it asks for news, since another map may have the same index. `lumen up` goes back once its nodes have. `map apply` accepts a higher version only if the log has reached it.

**Not chosen.** Naming each map by its epoch. Maps that 0.6.0 committed or kept have none.

**Cost.** One more route, `/v1/map/current`. Origins and sites now also go back to the log's map after a rebuild that drops theirs, where they kept it until the next `map apply`.

**Limits.** Nodes of 0.6.0 keep a lost map. An origin that still has the lost log, and reaches no registrar, hands its map to a store again, which gives it up at its next question to a registrar.

**Tests.** `MapApplyTest.aNodeGivesUpAMapThatARestoreHasLost` and `aVersionThatTheLogHasNotReachedIsNoLaterMap` failed before the fix. `MapStateTest`, `MapClientTest` and `NewestKeptMapTest` check that nothing else takes a map back.
