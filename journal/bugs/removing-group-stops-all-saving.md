# The steps for removing a trace group stop all saving until after the backup

**Found by** an independent model tester of the operator's tools.

**How it showed.** Run two trace groups, and remove one by the manual, with no fault: give the new file to all machines but the group's, restart the site, and make the backup. From the site's restart until the other stores restart, every upload hears retry: 0 of 36 chunks were saved in 30 s, with every node ready. That lasts at least as long as the sites' restarts and the backup. If the stores that stay restart before the site, all 36 are saved.

**Cause.** The stores that stay stop speaking to the group as soon as it leaves their file (`RunningCluster.trusted`). But until they restart, `MembershipCheck` holds each upload of a newly started site until two stores of that group answer.

**Fix.** A store stops waiting for a group once all three of its stores have left its cluster file, which is what its restart would do.

**Test.** `MembershipCheckTest`.
