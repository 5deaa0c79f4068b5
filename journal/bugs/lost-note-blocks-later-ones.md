# One lost file of notes kept an origin from fetching the others

**Found by** an independent model reader, as a lead.

**How it shows.** If no origin had a show's poster, an origin that lacked its thumbnails never fetched them.

**Cause.** `AboutOffice.settle` ended at the first failure, and began at the same file each time.

**Fix.** It tries every file, and then reports the first failure.

**Cost.** None.

**Test.** `AboutOfficeTest`.
