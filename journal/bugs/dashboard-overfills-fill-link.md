# A fill link read up to 186%

**Found by** an independent model tester of the dashboard, in Chromium.

**How it showed.** While a site of several machines was warmed, its fill link read 106 to 186%.

**Cause.** The page added up what each machine had fetched. A machine fetches through the sibling that owns the segment, so a byte that crossed the link once was counted twice. The page could not know better: edges reported only totals.

**Fix.** An edge counts the bytes that enter and leave its site, and the dashboard goes by those. A site of several machines of which one runs 0.6.0 shows a dash.

**Wrong guesses.** Subtracting what the machines sent from what they fetched fails, since they also send to other sites. The first version told siblings by the rank of a request, but a sibling can also be asked as a last resort, so fetches go by the source's name.

**Limit.** The answering machine does not know who asks. It books an answer to such a last resort on its link, and counts it as sent out.

**Test.** `DashboardFiguresIT#whatASitesMachinesHandEachOtherIsNoUseOfItsFillLink`, and `DashboardNetworkIT` behind a link that the kernel shapes.

That test's first scenario gave each machine 1.5 Mbps. The shaper's least queue then lasts 1.4 s, and the dashboard's requests wait in it too. Machines went silent and viewers stalled and moved, so the scenario now gives each 10 Mbps. The page read at most 54% of that.
