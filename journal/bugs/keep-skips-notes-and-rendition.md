# `--keep` neither checked nor mended the notes and the rendition

**Found by** an independent model tester of corrections.

**How it shows.** A copy that broke off in `plain` was sold as having a rendition, and a whole copy then mended nothing. In a bucket, a show that returned after an unpublishing lost its notes and its rendition.

**Cause.** The check of a copy, `ShowMending` and `ShowUpload` each knew only tiles. One caller copied the rest, and only from a folder.

**Fix.** `Attachments` checks and copies both, between any two storages, and all three call it. A copy that lacks what its `about/published.json` offers, or has part of a rendition, is refused. Every file of a copy is synced before it is moved into place.

**Cost.** `--keep` reads those files too.

**Test.** `AttachmentsTest`, and for a bucket `ObjectStoreIT.aVideoIsUploadedLikeAnyShow`.
