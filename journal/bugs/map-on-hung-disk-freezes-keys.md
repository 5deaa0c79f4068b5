# A new map stops a site with a hung disk from taking up keys

**Found by** an independent model tester of the map, the control log and trace stores under faults.

**How it showed.** A site obeyed a replaced operator credential and admitted tickets of a retired key. It refused the new credential and new tickets. To repeat it:

1. Give a site's `data` a file system apart from its keys, start the cluster, and freeze that file system with `fsfreeze`.
2. Change `link_mbps` and run `lumen map apply`, which exits with 3 and names the site.
3. Run `lumen keys rotate-operator`, `rotate-tickets --after-s 0` and `retire-tickets --idle-s 0`.
4. After 20 s, send the site an old ticket, and a drain with the old credential.

Without step 2, the site takes up the new keys despite its disk.

**Cause.** `LiveConfig.refresh` begins with `MapInForce.save`, which writes a new map to the data disk. The same thread reads the cluster file and every key file.

**Fix.** The map is written on a thread of its own. After 2 s the node goes on with it unsaved, as it does when the write fails, and says so in its status.

**Test.** `MapInForceTest`.
