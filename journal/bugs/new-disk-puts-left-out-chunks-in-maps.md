# New disks put chunks into crowd maps that `crowd_map_viewers` had left out

**Found by** an independent model tester of the operator's tools.

**How it showed.** With `crowd_map_viewers: agreed-`, let eight viewers with other names upload. Drop the setting, and restart every node: a viewer gets no crowd map, as the manual says. Then start each store in turn with an empty folder, and restart the site. The viewer now gets maps of all four segments. If the stores keep their folders, it gets none.

**Cause.** Nothing marks a chunk as left out. `WindowIndex.add` goes by the setting of the moment at which this disk writes the chunk, also when it is a copy from a peer.

**Fix.** Before a store leaves out the first chunk of its own stream, it writes a note with its prefix into that stream. Streams are copied in order, so every disk has the note before the chunk. Streams of 0.6.0 have none, so at its start a store also notes its prefix for each stream that [may have had it](mistyped-prefix-ends-all-crowd-maps.md), up to the head. Such a note may arrive after its chunks, so a sample checks each chunk's position too. The notes are of a kind that 0.6.0 passes on unread, and that starts no purge.

**Not chosen.** A mark in the chunk: 0.6.0 would reject the message. A note without an end for a peer's stream: amid a widening, a store that had not restarted would shut out its peers' chunks for good.

**Cost.** With the setting, up to one note for each stream. A setting that was dropped before the upgrade left no note. Backups needed [a fix of their own](restore-puts-left-out-chunks-in-maps.md).

**Test.** `LedgerTest.aChunkThatWasLeftOutOfCrowdMapsStaysOutOnANewDisk`, which now copies the whole stream and not just its first entry, and the test after it.
