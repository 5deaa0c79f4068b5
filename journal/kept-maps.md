# Kept crowd maps

**Problem.** A store built a window's maps when it was asked, at most 80 windows a second, and kept 20,000 in memory. A window with under 32 viewers was built again before nearly every answer. Of 3,000 viewers who each entered a window of their own, 1,757 waited over 4 s, while each store used a third of a core. 40,000 scattered viewers enter 2,500 windows a second.

A build from 48 viewers takes several milliseconds, so no limit could be raised far enough. The maps had to be kept.

| Option | For | Against |
|---|---|---|
| A larger cache in memory | No new rows, and nothing to erase | 1,000 two-hour shows are 450,000 windows, or 270 MB in each store of one group. Every roll-out loses them, for half an hour at 80 a second |
| Build every window ahead | No first viewer waits | Most of a catalogue's windows are never asked for, and each new trace would need a rule |
| **On disk, when first asked for** | Built once | Maps are made of traces, so deletes must reach them |

## Dropping

A sample has viewers of every group, so the store that keeps a map may hold no chunk of the viewer, and may never learn the name. It does get the ban, which has the name's digest. So each show has a row for each sampled viewer, under eight bytes of that digest, and the write that stores a ban removes the show's whole range. The purge then takes it off the disk like any other.

Rows for each window and viewer would drop less, but be twice the size of the maps. And samples go by a hash of the name, so one viewer is in most windows of a show anyway. Of 40,000 viewers of a show, about one delete in 800 hits the sample.

- Expiry drops all maps, since a map does not know its chunks' ages. The old cache did so after every purge once anything had expired, also for a viewer's delete. Now only a vote on expiry does.
- A row names the `crowd_map_viewers` under which it was built.
- Release 0.6.1 passes over these rows, and its deletes would leave them. So a store that starts before an upgrade has ended drops them all.

## Thin windows

These answer from the disk at once, and are built again only while under 256 jobs wait. If that changes them, the sites that asked get a second answer. The limit on sampling now counts the viewers that were found, and not the 48 that were asked for, so a lone group builds windows of six viewers seven times as fast. With several groups it still counts what it asks of the others.

## Three stores built each window

In the first run at full size, with 4,500 windows, 120 sites and 40,000 viewers, only 26,475 had their map within a second even in the fourth round of 20 s. A site that had waited a second took its store for dead, and turned to the next for all its windows, for 5 s. So every store built every window, and kept maps were asked for where they were not. A store without maps now says so at once, in an answer that older sites ignore.

| 8,000 viewers, 1,500 windows, on busy cores | Within 1 s in the second round | Cores a store |
|---|---|---|
| Kept maps alone | 6,538 | 0.71 |
| With that answer | 8,000 | 0.09 |

At full size, on eight idle cores, the five rounds of 20 s then gave 665, 14,910, 30,946, 40,000 and 24,701 viewers their maps within a second. A run on ten other cores gave 1,378, 18,549, 35,904, 40,000 and 32,247. With the maps built, a store used 0.2 cores.

- **The first builds are slower than their limit,** at about 27 windows a second and store. A tick that samples is followed by as long a rest.
- **The last round follows a kill of all three stores.** The maps are on their disks, yet the stores were as busy as in the first round. By the code, sites whose first query is lost turn to the next store for 5 s, and that one builds the window. This was not traced. To send each built map to both peers would end it, and would need a rule for a map that crosses an expiry on its way.
