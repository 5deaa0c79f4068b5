# `warm TITLE` ordered its versions one at a time

**Found by** independent model testers of the clients and of the operator's tools.

**How it showed.** A title stood for two ids, and the command was ended while it waited for the first. The second was never ordered, and with `--replace` that was the one on sale. The other way round, a `--cancel` during the first was followed by a new order for the second. And without a wait, each id was fetched at the whole `--mbps`: 6 Mbps for three ids at 2.

**Cause.** `WarmCommand` gave one id's order and waited for it before it looked at the next.

**Fix.** It gives all orders first, each with an equal part of the rate. The sites begin each further id 10 s later by themselves, so that the command can usually still take them in turn and say which version lost its room. After a failure it does not ask for an order that the log holds, since the failure may have been a cancel.

**What the fix broke,** as an independent model tester of it showed. A quick site went on to the next version while a slow one was waited for, lost the first, and the command exited with 0. It now asks every site once more at the end.

**What that left open.** A second version that fits nowhere beside the first was now ordered too, as it always was with `--no-wait`, since the sites are asked for room before they have heard of the first order. The command exits with 3, but so does the list until the order lapses. No test shows it, because a slow command gives the sites time to hear. [A cancel by id](warm-revives-cancelled-version.md) was open too.

**Rejected.** To tell a cancel by the site's words: it has no status of its own, and sites of 0.6.0 would not send one.

**Cost.** When one id is done, its part of the rate goes unused. With one site down, the command exits with 3 after the first id, and the list shows the rest.

**Test.** `WarmIT#aCommandThatWaitsHasOrderedEveryVersionAndACancelEndsThemAll` and `#theVersionsOfATitleShareItsRate`.

**The last fix.** Since [warming follows the log](../warming-from-the-log.md), one order holds all versions. The sites judge it whole, and a version that fits nowhere is left out of it. `WarmIT#ifOnlyOneVersionFitsItIsTheNewestAndTheCommandFails` also checks the list.
