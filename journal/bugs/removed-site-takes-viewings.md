# Removing a site took its viewing records away, and the manual did not say so

**Found by** an independent model tester of the operator's tools.

**How it showed.** After a site had been taken out of the cluster file, `viewings` lacked its records and exited with 0. A later delete of a viewer did not reach its disk.

**Cause.** A site's records are only on its own disk, and commands ask only the sites in the file.

**What changed.** Only the manual: it says to save the records first, and to erase the folder afterwards. No record is destroyed by the removal, and they are listed again if the site is put back. A hand-over to another site was not built.
