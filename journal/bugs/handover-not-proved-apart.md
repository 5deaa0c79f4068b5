# The judge could not prove one handover apart

**Found by** the campaign's plan `steering`, on a busy machine.

**How it showed.** Of 2,588 handovers, one was undecided under `one_site`. The two grants' bounds, 50 and 92 ms wide, overlapped by 1 ms.

**Cause.** The judge placed a site's clock only by exchanges within 300 ms of the grant. When the client itself runs late, all of those are slow. Nothing showed that the grants did overlap.

**Fix.** It uses exchanges within 5 s, each widened by the 2% that two clocks may drift. That can only narrow a bound, so the judge decides more cases and excuses none.

**Not known.** That run's record was not kept, so this handover was not judged again.

**Test.** `test_a_quick_exchange_a_second_earlier_settles_a_slow_moment`, in `conformance/tests`.
