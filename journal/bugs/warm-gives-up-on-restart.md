# `warm` failed when a site restarted, although the show arrived

**Found by** the campaign's plan `upkeep`, on 12 busy cores.

**How it showed.** The plan crashes a site 17 s after `warm` has begun. The command exited with 3 at 43 of 135 segments. The site came back, went on with its order, and had the whole show 15 s later.

**Cause.** The command took one lost answer for the end of the warming. One dropped connection would likewise have failed a warming of hours.

**Fix.** Once a site has taken the order, its silence counts as a lack of progress, which the command bears for 30 s.

**A fault of the first fix,** found by an independent model tester of it: the command simply asked again, which started an order that had been cancelled while the site was down. It now waits until the site lists the show as under way or whole.

**What that leaves unjudged.** The plan used to demand, in effect, a warming within 17 s, and no longer does. This one was moving, at about four segments a second, beside viewers on a site that was short of CPU. Warming gives way to those by design, but that cause was not proved.

**Cost.** A site that dies for good in mid-warming is reported 30 s later.

**Tests.** `theCommandSitsOutASitesRestart` and `butRevivesNoOrderThatWasCancelledMeanwhile`, in `WarmIT`.
