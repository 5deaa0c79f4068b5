"""Promise 2, second half: a viewer never holds two sites' grants at one instant.

A grant is dated on its site's clock. Two facts place it on the viewer's: a site took a bid in no
earlier than it was sent, and stamped a beat no later than it arrived. All viewers share a
clock, so what one of them learns of a site's clock holds for the others.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import cache
from math import inf
from typing import NamedTuple

from conformance.judge.case import Case, Visit
from conformance.judge.verdict import Verdict
from conformance.record import Asked, Beat, Granted, Welcomed

DRIFT = 0.0205  # each of two clocks may be 1% off
SLICE = 100_000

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


class Placed(NamedTuple):
    earliest_start: float
    latest_start: float
    earliest_end: float
    latest_end: float
    site: str
    incarnation: int


def one_site(case: Case) -> Verdict:
    """Counts each handover from one site or incarnation to another, and each doubtful pair."""
    verdict = Verdict()
    viewers: dict[str, list[Placed]] = defaultdict(list)
    shared_bounds = _shared_bounds(case)
    for visit in case.visits:
        viewers[visit.joined.viewer] += _place(visit, shared_bounds, verdict)
    gaps = []
    for viewer, grants in viewers.items():
        live: list[Placed] = []
        previous: Placed | None = None
        for grant in sorted(grants):
            live = [other for other in live if other.latest_end > grant.earliest_start]
            rivals = [other for other in live if other.incarnation != grant.incarnation]
            for other in rivals:
                surely_from = max(grant.latest_start, other.latest_start)
                if surely_from < min(grant.earliest_end, other.earliest_end):
                    verdict.expect(False, viewer, "two sites at once:", (other, grant))
                else:
                    verdict.cannot_tell(viewer, "perhaps two sites at once:", (other, grant))
            if previous and previous.incarnation != grant.incarnation and not rivals:
                verdict.checked += 1
                gaps.append(grant.earliest_start - previous.latest_end)
            live.append(grant)
            previous = grant
    if gaps:
        verdict.figures["least_gap_ms"] = round(min(gaps) / 1000, 1)
    return verdict


def _shared_bounds(case: Case) -> Bounds:
    """Keeps each incarnation's tightest anchors in each slice of its time, whoever saw them."""
    lows: dict[tuple[int, int], Anchor] = {}
    highs: dict[tuple[int, int], Anchor] = {}
    for visit in case.visits:
        for event, low, high, welcome in _anchored(visit):
            if isinstance(event, Beat):
                low_slice = welcome.incarnation, low.site_us // SLICE
                high_slice = welcome.incarnation, high.site_us // SLICE
                if low_slice not in lows or low.offset > lows[low_slice].offset:
                    lows[low_slice] = low
                if high_slice not in highs or high.offset < highs[high_slice].offset:
                    highs[high_slice] = high

    @cache
    def bounds(incarnation: int, at: int) -> tuple[float, float]:
        near = [(incarnation, at // SLICE + step) for step in range(-3, 4)]
        return (
            max((lows[key].earliest(at) for key in near if key in lows), default=-inf),
            min((highs[key].latest(at) for key in near if key in highs), default=inf),
        )

    return bounds


def _anchored(visit: Visit) -> Iterator[tuple[Beat | Granted, Anchor, Anchor, Welcomed]]:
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
            low = Anchor(event.echo_us, sent[event.link, event.echo])
            anchors[event.link] = (low, Anchor(event.site_us, event.t))
        if isinstance(event, (Beat, Granted)) and event.link in anchors:
            yield (event, *anchors[event.link], welcomes[event.link])


def _place(visit: Visit, shared_bounds: Bounds, verdict: Verdict) -> Iterator[Placed]:
    """Keeps each connection's tightest anchors, so that even a delayed burst is placed."""
    tightest: dict[int, tuple[Anchor, Anchor]] = {}
    for event, low, high, welcome in _anchored(visit):
        old_low, old_high = tightest.get(event.link, (low, high))
        if isinstance(event, Beat):
            at = event.site_us
            low = low if low.earliest(at) >= old_low.earliest(at) else old_low
            high = high if high.latest(at) <= old_high.latest(at) else old_high
            tightest[event.link] = (low, high)
            if low.earliest(at) > high.latest(at):
                verdict.expect(False, visit.name, "fits no steady clock:", (event, low, high))
            continue
        times = []
        for at in event.from_us, event.until_us:
            earliest, latest = shared_bounds(welcome.incarnation, at)
            earliest, latest = max(earliest, old_low.earliest(at)), min(latest, old_high.latest(at))
            if earliest > latest:
                verdict.expect(False, visit.name, "fits no steady clock:", event)
            times.append((earliest, latest))
        yield Placed(*times[0], *times[1], welcome.site, welcome.incarnation)
