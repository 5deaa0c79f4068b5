# An origin that could not read the newest version sold the one before

**Found by.** An independent model tester of the shows.

**How it showed.** The bucket answered 503 for one version's files as an origin started. The title was sold as the older version, and the newer id got status 404.

**Cause.** A show that could not be read was left out of the list, like one that is not there.

**Fix.** A sale by title is status 503 while a show that has this title, or whose title nobody knows, cannot be read. A title's only version is still sold.

**Cost.** An unreadable show that no origin has ever read stops sales by title, until it is mended or unpublished. The error names it. [A later fix](unreadable-show-blocks-publish.md) narrowed that to the titles that it may have replaced.

**Test.** `OddBucketIT.aVersionThatCannotBeReadIsNeitherPassedOverNorCalledUnknown`.
