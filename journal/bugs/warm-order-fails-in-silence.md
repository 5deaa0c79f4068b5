# An order to warm that could not be met said nothing

**Found by.** An independent model tester who followed the manual.

**How it showed.** `warm --at` exited with 0 for a show larger than every disk, and the list had no line for it.

**Cause.** The command only committed the order, and sites listed only what they held.

**Fix.** The command first asks the sites whether the show will fit when it is wanted, and gives no order if it fits nowhere. Each site lists every order in force with what hinders it, and the list exits with 3 if one lacks room. An order that a later `--replace` displaced is no failure, since the operator asked for that.

**Cost.** A silent site delays an order by 3 s.

**Test.** `WarmIT.anOrderThatFitsNowhereIsRefused` and `theShowThatIsWantedFirstGetsTheRoomAndTheOtherIsListedAsUnmet`.
