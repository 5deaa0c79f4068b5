# `revoke` skips a site, since a cut-off registrar has given it an old map

**Found by** an independent model tester of the operator's tools.

**How it showed.** Cut one registrar off from the other nodes, but not from the operator. Add a site with `map apply` from another copy of the cluster file, and later cut that site off too. Then revoke viewers with the first file. Most commands name the site and exit with 3. The third in one run, and the second in another, exited with 0, and the site went on admitting the viewer. If the registrar is cut off only after the `map apply`, 15 of 15 exit with 3.

**Cause.** `MapFeed` serves `/v1/map` from any copy that has caught up once, and `MapClient.askAround` takes the first answer, though the others have a later map. No question fails or times out. Every command that read the cluster's map through `ClusterArgument` shared this.

**Fix.** Commands now go by the committed map. With the same steps, 15 of 15 revokes exited with 3.

A node that starts also took the first answer. It now waits for two registrars, and takes the newest.
