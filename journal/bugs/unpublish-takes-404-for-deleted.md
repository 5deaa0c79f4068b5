# `unpublish` succeeds though the bucket has deleted nothing

**Found by** an independent model tester of the clients and connectors.

**How it showed.** Put a gateway before MinIO that answers every `DELETE` with a plain 404, and unpublish a show. The command exited with 0, all 30 packs stayed, and neither `shows` nor `status` named the show. With 403 it exited with 3.

**Cause.** `S3Storage.delete` takes any 404 for success, though `find` does not trust one. `Unpublisher` lists the folder that is left, but reports only a copy that is held back, and `ShowList.notOnSale` hides a withdrawn one.

**Fix.** A 404 counts as a delete only if a listing agrees. Otherwise the command exits with 3, and the origin goes on trying.

**Cost.** One listing for each 404.

**Test.** `OddBucketIT.aDeleteThatIsAnsweredWith404IsNotTakenForDone`.
