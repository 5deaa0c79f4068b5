# New registrars that knew no revocation vouched for a site

**Found by** an independent model tester of the operator's tools.

**How it showed.** The first group's ids were changed by the manual's steps. `status` then exited with 3 for good, and the new registrars never learned a revocation or an origin's clock. A site that had been stopped during a `revoke` started while the origins were down, and admitted the revoked viewer's pass.

**Cause.** There were two.

- Every node kept `registrar_groups` and `lease_ms` as it had started, and the steps restart no origin or store. So origins took the new registrars for strangers.
- Registrars with empty disks counted as caught up once all of their group had answered. That [was known](stale-registrar-vouches-for-site.md) not to hold if most of them lost their disks together, and a new group is just that.

**Fix.** Origins and stores have no part in seats, and follow both settings at once. Empty registrars count only once all origins have answered too, unless the cluster is new.

We found the same mistake in a group that is put first again after another. Its files are old but whole. `keys first-registrars` now gives each change a random name, and a registrar whose file has another name has not caught up.
Our first attempt had a registrar mark its file as it started in a later group. An independent model tester of that fix showed that it missed those which had left the cluster file.

The first tester also saw, by reading, that a registrar which started in a later group answers 404 until it restarts, which a site took for the word of a cluster too old to have revocations. A registrar's 404 now counts for nothing.

**Cost.** If the whole cluster stops and most registrars of the first group lose their disks, earlier tickets wait until every origin runs, or has left the cluster file.

**Tests.** `LiveConfigTest.aNodeThatHasNoPartInSeatsFollowsTheRegistrarsAtOnce`, and in `AccessTest`, `norDoesAWholeGroupOfWhichMostAreNew` and `aRegistrarThatWasOutOfTheFirstGroupForAWhileMakesNoMajority`.
`aPassOutlivesItsTicketTheOriginsAndItsSite` had relied on three empty registrars. It now gives two of them whole files with nothing in them, and shows that one is not enough.
