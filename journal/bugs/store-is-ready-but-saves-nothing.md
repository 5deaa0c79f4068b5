# A trace store said that it was ready, and could save nothing

**Found by** a model that tried a store against each thing that it needs: missing, hung and not yet loaded.

**How it showed.** In three ways. Its only living peer had a full disk. Or that peer had a new disk, and could not vote yet. Or its own disk hung or was read-only, and nobody was uploading.

**Cause.** A peer counted if it answered, and an idle store wrote nothing.

**Fix.** A peer counts if it says that it has room and votes. The store probes its disk as a registrar does, on another thread, so that it still serves reads from a disk that takes no writes.

**What held.** Its own full or emptied folder, a damaged table, peers that are dead, paused or cut off one way, and a catch-up that is not done. A store stays ready while another group is down, though that holds up the first upload of a site that has just started: it still saves all others.

**Cost.** One synced block every 2 s.

**Tests.** `StoreReadinessTest`, which also tries an upload in each state, and `IdleStoreTest`.
