# A restore put chunks into crowd maps that had been left out

**Found by** the model that mended [the same for new disks](new-disk-puts-left-out-chunks-in-maps.md), which listed it as a gap.

**How it showed.** Save chunks under `crowd_map_viewers: agreed-`, drop the setting, back up, and restore to empty stores. Viewers with other names were then in the maps' samples.

**Cause.** The stores' notes name chunks by their positions in streams. A backup has no positions, and restored chunks get new ones.

**Fix.** A store marks the chunks that it leaves out in the pages that a backup reads, and one store's mark is enough. The backup puts those into parts of their own, which `backup.json` lists. A restore sends them to another route, where the store first writes a note for the positions that they will get. So its peers, a new disk and the next backup all know.

**Rejected.** To record the setting in the backup: one viewer can have chunks from before and after a widening. A note for each viewer or viewing: stores keep notes in memory, and a note would keep a name after its traces expired. A parameter on the old route: a store of 0.6.0 would ignore it and answer 200.

**Cost.** A backup makes a store decode each chunk and look it up in the index, which was not timed. A restore adds one note for each batch of up to 800 such chunks, and needs an upgraded store in each group. The backup's format is the same.

**Limit.** A backup that 0.6.0 made, or that was read from its stores, does not say what was left out.

**Tests.** `RestoredCrowdMapsTest`, and `LedgerTest.aRunThatIsLeftOutCoversJustItsNewChunksOnANewDisk`.
