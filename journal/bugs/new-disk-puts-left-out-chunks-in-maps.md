# New disks put chunks into crowd maps that `crowd_map_viewers` had left out

**Found by** an independent model tester of the operator's tools.

**How it showed.** With `crowd_map_viewers: agreed-`, let eight viewers with other names upload. Drop the setting, and restart every node: a viewer gets no crowd map, as the manual says. Then start each store in turn with an empty folder, and restart the site. The viewer now gets maps of all four segments. If the stores keep their folders, it gets none.

**Cause.** Nothing marks a chunk as left out. `WindowIndex.add` goes by the setting of the moment at which this disk writes the chunk, also when it is a copy from a peer.

**Open.**
