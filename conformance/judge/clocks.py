"""Places the times of sites on the clock of the viewers.

A grant is dated on its site's clock. Two facts place it on the viewer's: a site took a bid in no
earlier than it was sent, and stamped a beat no later than it arrived. All viewers share a
clock, so what one of them learns of a site's clock holds for the others. A known delay of the
network tightens both bounds.
"""

from collections.abc import Callable, Iterator
from functools import cache
from math import inf
from typing import NamedTuple

from conformance.judge.case import Case, Visit
from conformance.record import Asked, Beat, Granted, Welcomed

DRIFT = 0.0205  # each of two clocks may be 1% off
SLICE = 100_000
REACH = 50  # in slices. From further away, drift alone makes a bound 100 ms wider

Bounds = Callable[[int, int], tuple[float, float]]  # of a time on an incarnation's clock


class Anchor(NamedTuple):
    site_us: int
    t: int

    @property
    def offset(self) -> int:
        return self.t - self.site_us

    def earliest(self, site_us: int) -> float:
        return self.t + (site_us - self.site_us) - DRIFT * abs(site_us - self.site_us)

    def latest(self, site_us: int) -> float:
        return self.t + (site_us - self.site_us) + DRIFT * abs(site_us - self.site_us)


def site_clocks(case: Case) -> Bounds:
    """Keeps each incarnation's tightest anchors in each slice of its time, whoever saw them."""
    lows: dict[tuple[int, int], Anchor] = {}
    highs: dict[tuple[int, int], Anchor] = {}
    for visit in case.visits:
        for event, low, high, welcome in anchored(case, visit):
            if isinstance(event, Beat):
                low_slice = welcome.incarnation, low.site_us // SLICE
                high_slice = welcome.incarnation, high.site_us // SLICE
                if low_slice not in lows or low.offset > lows[low_slice].offset:
                    lows[low_slice] = low
                if high_slice not in highs or high.offset < highs[high_slice].offset:
                    highs[high_slice] = high

    @cache
    def bounds(incarnation: int, at: int) -> tuple[float, float]:
        near = [(incarnation, at // SLICE + step) for step in range(-REACH, REACH + 1)]
        return (
            max((lows[key].earliest(at) for key in near if key in lows), default=-inf),
            min((highs[key].latest(at) for key in near if key in highs), default=inf),
        )

    return bounds


def anchored(case: Case, visit: Visit) -> Iterator[tuple[Beat | Granted, Anchor, Anchor, Welcomed]]:
    """Each beat and grant, with the two anchors of its burst."""
    sent: dict[tuple[int, int], int] = {}
    welcomes: dict[int, Welcomed] = {}
    anchors: dict[int, tuple[Anchor, Anchor]] = {}
    for event in visit.events:
        if isinstance(event, Asked):
            sent[event.link, event.number] = event.t
        elif isinstance(event, Welcomed):
            welcomes[event.link] = event
        elif isinstance(event, Beat):
            delay = case.least_delays.get(welcomes[event.link].site, 0)
            low = Anchor(event.echo_us, sent[event.link, event.echo] + delay)
            anchors[event.link] = (low, Anchor(event.site_us, event.t - delay))
        if isinstance(event, (Beat, Granted)) and event.link in anchors:
            yield (event, *anchors[event.link], welcomes[event.link])
