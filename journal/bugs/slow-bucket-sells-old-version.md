# A slow bucket made origins sell the replaced version

**Found by.** An independent model tester of the shows.

**How it showed.** With listings that took 2.5 s, a title was sold as its first version after the second had been published, and the second's id got status 404.

**Cause.** After 2 s, or any failure, an origin used its last listing without a word.

**Fix.** A listing is given 8 s, and one that fails is status 503. A sale by id needs no listing. `lumen ticket` has an origin resolve the title.

**Cost.** While the storage cannot be listed, shows are sold only by id, and `shows` and `warm` fail.

**Test.** `OddBucketIT.aTitleIsNotSoldFromAnEarlierListing`.
