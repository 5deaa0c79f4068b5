# One start of one store with a mistyped `crowd_map_viewers` ends every crowd map

**Found by** an independent model tester of the fixes to films, traces and warming.

**How it showed.** Seven viewers' traces gave a crowd map. One of three stores ran for a few seconds with the prefix `fna-`, with no upload meanwhile. All three were then started with `fan-`, which every viewer's name has. The show had no map any more. Version 0.6.0 had it again.

**Cause,** by reading. At its start, `TraceStore.tick` notes its prefix for every stream that it holds, also for chunks that were in the maps. The notes reach all stores, and nothing takes one back.

**Open.**
