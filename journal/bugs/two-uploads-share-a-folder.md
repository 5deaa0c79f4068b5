# One of two publishes of a show to a bucket failed

**Found by** the model that fixed other bugs of shows, by reading.

**How it showed.** Two publishes of one show ran on one machine. The first to finish deleted the files that the other was uploading, and that one exited with 3.

**Cause.** The lock on `.upload` ended when the show had been made, before its upload.

**Fix.** `UploadLock` holds off a publish of the same title until the upload has ended. Other titles go on.

**Test.** `OddBucketIT.twoPublishesOfOneShowFromOneMachineBothSucceed`.
