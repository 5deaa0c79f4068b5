"""Promise 2, first half: grants fit the link, and sharp bytes fit their grants."""

from collections import Counter, defaultdict, deque
from collections.abc import Iterator
from itertools import groupby
from math import inf

from conformance.judge.case import Case
from conformance.judge.clocks import Bounds, site_clocks
from conformance.judge.verdict import Verdict
from conformance.record import SECOND, BasePiece, Beat, Granted, TilePiece, Welcomed

PAYLOAD_SHARE = 1448 / 1538 * 16384 / 16406  # of full Ethernet frames and TLS records
LONGEST_GRANT = 50_000
OLDEST_BID = SECOND

Incarnation = tuple[str, int]


def link_capacity(case: Case) -> Verdict:
    """On each site's clock: the rates of all grants at every instant, and all media each second.

    A viewer cannot see the base allotment, so the second sum stands in for it. Where several
    machines share a link, their sums are also added up on the viewers' clock.
    """
    rate_steps: dict[Incarnation, dict[int, float]] = defaultdict(lambda: defaultdict(float))
    bursts: dict[Incarnation, Counter[int]] = defaultdict(Counter)
    for visit in case.visits:
        sites: dict[int, Incarnation] = {}
        stamps: dict[int, int] = {}
        for event in visit.events:
            if isinstance(event, Welcomed):
                sites[event.link] = (event.site, event.incarnation)
            elif isinstance(event, Beat):
                stamps[event.link] = event.site_us
            elif isinstance(event, Granted):
                rate = event.size * SECOND / max(1, event.until_us - event.from_us)
                rate_steps[sites[event.link]][event.from_us] += rate
                rate_steps[sites[event.link]][event.until_us] -= rate
            elif isinstance(event, (BasePiece, TilePiece)) and event.link in stamps:
                bursts[sites[event.link]][stamps[event.link]] += event.size

    verdict = Verdict()

    def weigh(site: str, at_us: float, what: str, rate: float) -> None:
        share = rate / case.link_rates[site]
        verdict.expect(share <= PAYLOAD_SHARE, site, f"{what} took {share:.1%} of the link", at_us)
        figure = f"peak_{what}_share"
        verdict.figures[figure] = max(verdict.figures.get(figure, 0), round(share, 3))

    for (site, _), steps in rate_steps.items():
        rate = 0.0
        for at_us in sorted(steps):
            rate += steps[at_us]
            weigh(site, at_us, "grants", rate)
    for (site, _), sizes in bursts.items():
        sent: Counter[int] = Counter()
        for site_us, size in sizes.items():
            sent[site_us // SECOND] += size
        for second, size in sent.items():
            # The second's last burst is paid for by a tick that runs on past it.
            weigh(site, second * SECOND, "media", size * SECOND / (SECOND + LONGEST_GRANT))

    bounds = site_clocks(case) if case.shared_links else lambda _, at: (-inf, inf)
    for site, machines in case.shared_links.items():
        lives = {life: steps for (edge, life), steps in rate_steps.items() if edge in machines}
        for at, least, most in _sums_across_clocks(lives, bounds):
            if least <= PAYLOAD_SHARE * case.link_rates[site] < most:
                verdict.cannot_tell(site, "its machines' grants perhaps exceed the link at", at)
            else:
                weigh(site, at, "grants", least)
        surely_sent: Counter[int] = Counter()
        for (edge, life), sizes in bursts.items():
            for site_us, size in sizes.items() if edge in machines else ():
                earliest, latest = bounds(life, site_us)
                if earliest // SECOND == latest // SECOND:
                    surely_sent[int(latest // SECOND)] += size
        for second, size in surely_sent.items():
            weigh(site, second * SECOND, "media", size * SECOND / (SECOND + LONGEST_GRANT))
    return verdict


def _sums_across_clocks(
    lives: dict[int, dict[int, float]], bounds: Bounds
) -> Iterator[tuple[float, float, float]]:
    """The least and the greatest sum of the rates, from each time on the viewers' clock.

    Between the earliest and the latest time of a step, a machine may have either rate.
    """
    changes: list[tuple[float, int, float | None]] = []
    for life, steps in lives.items():
        rate, earliest = 0.0, -inf
        for at_us in sorted(steps):
            rate += steps[at_us]
            low, high = bounds(life, at_us)
            earliest = max(earliest, low)
            changes += [(earliest, life, rate), (max(earliest, high), life, None)]
    changes.sort(key=lambda change: change[0])
    possible = {life: deque([0.0]) for life in lives}
    for at, together in groupby(changes, key=lambda change: change[0]):
        for _, life, begun in together:
            if begun is None:
                possible[life].popleft()
            else:
                possible[life].append(begun)
        each = possible.values()
        yield at, sum(min(rates) for rates in each), sum(max(rates) for rates in each)


def grant_terms(case: Case) -> Verdict:
    verdict = Verdict()
    seen: set[tuple[int, int]] = set()
    for visit in case.visits:
        who = visit.name
        incarnations: dict[int, int] = {}
        beats: dict[int, Beat] = {}
        grants: dict[tuple[int, int], Granted] = {}
        used: Counter[tuple[int, int]] = Counter()
        for event in visit.events:
            if isinstance(event, Welcomed):
                incarnations[event.link] = event.incarnation
            elif isinstance(event, Beat):
                beats[event.link] = event
            elif isinstance(event, Granted):
                name, beat = (incarnations[event.link], event.number), beats.get(event.link)
                verdict.expect(name not in seen, who, "given twice:", event)
                short = 0 < event.until_us - event.from_us <= LONGEST_GRANT
                verdict.expect(short, who, "too long:", event)
                fresh = beat is not None and event.from_us - beat.echo_us <= OLDEST_BID
                verdict.expect(fresh, who, "on no fresh bid:", (event, beat))
                seen.add(name)
                grants[event.link, event.number] = event
            elif isinstance(event, TilePiece):
                grant, beat = grants.get((event.link, event.grant)), beats.get(event.link)
                used[event.link, event.grant] += event.size
                covered = (
                    grant is not None and beat is not None
                    and used[event.link, event.grant] <= grant.size
                    and grant.from_us <= beat.site_us < grant.until_us
                )
                verdict.expect(covered, who, "outside its grant:", (event, grant, beat))
    return verdict
