"""Promise 2, second half: a viewer never holds two sites' grants at one instant."""

from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from conformance.judge.case import Case, Visit
from conformance.judge.clocks import Anchor, Bounds, anchored, site_clocks
from conformance.judge.verdict import Verdict
from conformance.record import Beat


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
    shared_bounds = site_clocks(case)
    for visit in case.visits:
        viewers[visit.joined.viewer] += _place(case, visit, shared_bounds, verdict)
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


def _place(case: Case, visit: Visit, shared_bounds: Bounds, verdict: Verdict) -> Iterator[Placed]:
    """Keeps each connection's tightest anchors, so that even a delayed burst is placed."""
    tightest: dict[int, tuple[Anchor, Anchor]] = {}
    for event, low, high, welcome in anchored(case, visit):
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
