# A registrar ignored its own `data`

**Found by** an independent model tester of the operator's tools.

**How it showed.** A registrar that named a folder kept the revocations in `<data>/<id>` all the same. An operator who preserved only the named folder had no spare copy of them.

**Cause.** It was treated as an origin, whose own folder holds the shows.

**Fix.** It keeps them in the named folder, as `ID-access.json`, and moves the earlier file there as it starts. The name holds the id because such a folder may be another node's too, and to refuse that now would stop a cluster that ran.

**Cost.** A registrar that cannot move its file does not start. After a downgrade it catches up as with an empty disk.

**Test.** `RegistrarFolderTest`.
