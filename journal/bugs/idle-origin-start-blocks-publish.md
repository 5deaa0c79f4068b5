# Two quick restarts of an origin with nothing to delete held off a publish

**Found by** an independent model tester of the fixes for tickets and caches.

**How it showed.** A show was unpublished and wholly gone. An origin was stopped just after its start, and `publish` of that show then exited with 3.

**Cause.** At each start an origin raised a flag for every unpublished show before it looked for files, and such a flag [outlasts a restart](restart-lowers-removal-flags.md) by 15 minutes.

**Fix.** It looks first.

**Test.** `BucketRemovalIT.anOriginThatHasNothingToDeleteRaisesNoFlag`.
