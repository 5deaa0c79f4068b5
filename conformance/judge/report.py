"""Runs every judge, and prints the verdicts."""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection

from conformance.judge import (
    access, backups, capacity, media, one_site, service, timeliness, traces,
)
from conformance.judge.case import Case
from conformance.judge.verdict import Verdict
from conformance.record import (
    SECOND, Beat, Ended, Granted, Lagged, Listed, Receipt, Searched, Steered, Welcomed, Withdrawn,
)

Judge = Callable[[Case], Verdict]

JUDGES: list[Judge] = [
    media.tile_bytes, media.order, capacity.link_capacity, capacity.grant_terms, one_site.one_site,
    timeliness.base_deadline, timeliness.resume, traces.traces, service.recovery, service.refusals,
]
CAMPAIGN_JUDGES: list[Judge] = [*JUDGES, traces.export, service.operations]


def further_judges(case: Case) -> list[Judge]:
    """Those for which only some runs have evidence."""
    kinds = {type(event) for events in case.record.values() for event in events}
    applies: dict[Judge, object] = {
        access.withdrawals: Withdrawn in kinds,
        traces.show_deletes: traces.last_show_deletes(case),
        backups.backups: backups.attempts(case),
        service.viewings: Listed in kinds,
        traces.expiry: case.keep_traces,
        traces.purge: Searched in kinds,
    }
    return [judge for judge in applies if applies[judge]]


def print_verdict(name: str, verdict: Verdict) -> None:
    word = "held" if verdict.held else "FAILED" if verdict.checked else "UNTRIED"
    figures = " ".join(f"{key}={value}" for key, value in verdict.figures.items())
    counts = f"{verdict.checked:9}{verdict.violations:8}{verdict.undecided:10}"
    print(f"{name:14}{word:8}{counts}  {figures}".rstrip())
    for example in verdict.examples:
        print("    " + example)


def print_verdicts(case: Case, judges: list[Judge], must_fail: Collection[str] = ()) -> bool:
    """Returns whether every promise held, except those that a control must be seen to break."""
    all_held, unbroken = True, set(must_fail)
    print(f"{'':14}{'':8}{'checked':>9}{'broken':>8}{'undecided':>10}")
    for judge in judges:
        verdict = judge(case)
        all_held &= verdict.held or judge.__name__ in must_fail
        if verdict.violations:
            unbroken.discard(judge.__name__)
        print_verdict(judge.__name__, verdict)
    lags = [e.late for events in case.record.values() for e in events if isinstance(e, Lagged)]
    if lags:
        print(f"The client itself ran late {len(lags)} times, by up to {max(lags) // 1000} ms.")
    for name in must_fail:
        print(f"A control: {name} must fail, and {'DID NOT' if name in unbroken else 'did'}.")
    return all_held and not unbroken


def print_timeline(case: Case) -> None:
    """What honest viewers saw in each second. It shows whether a fault took effect, and when."""
    first = min(visit.joined for visit in case.honest_visits)
    seconds: dict[int, Counter[str]] = defaultdict(Counter)
    for visit in case.honest_visits:
        sites: dict[int, str] = {}
        seen: set[tuple[int, str]] = set()
        for event in visit.events:
            second = (event.t - first.t) // SECOND
            if isinstance(event, Welcomed):
                sites[event.link] = event.site
            elif isinstance(event, Granted):
                seen.add((second, sites[event.link]))
            elif isinstance(event, Beat) and event.standing == service.NO_MAJORITY:
                seen.add((second, "no_registrars"))
            elif isinstance(event, Ended) and event.lost and event.link in sites:
                seen.add((second, "lost"))
            elif isinstance(event, Receipt) and event.outcome == traces.SAVED:
                seen.add((second, "saved"))
            elif isinstance(event, Steered):
                seen.add((second, "steered"))
        for second, label in seen:
            seconds[second][label] += 1
    print(f"Second 0 is t={first.t}, Unix time {first.unix_s:.1f}. A site counts those it granted.")
    for second in range(max(seconds, default=-1) + 1):
        print(second, *(f"{label}={count}" for label, count in sorted(seconds[second].items())))
