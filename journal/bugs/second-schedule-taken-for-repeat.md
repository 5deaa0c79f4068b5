# A second `schedule --in-s` is taken for a repeat of the first

**Found by** a model that reviewed release 0.6.0, by reading.

**How it showed.** A name was scheduled in 900 s, and then in 930 s. The second request succeeded, and the showing kept the first start.

**Cause.** A repeat comes to a slightly later start, so [any start within a minute](rescheduled-showing-revives-tickets.md) counted as one.

**Fix.** The command's [id](late-cancel-ends-next-showing.md) tells a repeat, and the guess is gone.

**Cost.** A storefront that repeats a named request with `in_s` gets status 400, which says that the showing exists. With `starts` a repeat succeeds as before.

**Test.** `ShowingOfficeTest.aSecondScheduleIsNoRepeatAndALateTryUndoesNoCancel`.
