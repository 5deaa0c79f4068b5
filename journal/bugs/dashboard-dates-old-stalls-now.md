# The dashboard counts old stalls in the last minute

**Found by** an independent model tester of the clients.

**How it showed.** Pause the dashboard's process. Let a viewer stall for 5 s and then play for 75 s with no stall, and let the dashboard go on. Ninety seconds after the stall, "Stalls, 1 min" read "1, 4.6 s", and the site's row was marked as stalling. Without the pause it read 0.

**Cause.** `LastMinute.update` dates all that a site has added since its previous answer at the time of the next, however long the gap. By the code, a partition between the dashboard and a site does the same.

**Fix.** What an answer adds is dated at most 10 s after the answer before.

**Cost.** Sums have no times, so stalls at the very end of a gap of over 70 s are left out too, as are those from before the dashboard started.

**Test.** `LastMinuteTest#whatALongSilenceHasAddedIsNotTakenForNew`.
