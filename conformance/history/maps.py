"""A confirmed map is never lost, and no version stands for two maps."""

from conformance.history.events import FOUNDING, Event, MapApplied, MapSeen, only
from conformance.history.outcomes import BAD_INPUT, SAYS_NEVER
from conformance.judge.verdict import Verdict


def maps(history: list[Event]) -> Verdict:
    verdict = Verdict()
    applies = [it for it in only(MapApplied, history) if not _denied(it)]
    confirmed = [it for it in applies if f"Map {it.version} is in force" in it.said]
    if not confirmed:
        return verdict
    marks = {0: 0}
    for apply in confirmed:
        alone = marks.setdefault(apply.version, apply.mark) == apply.mark
        verdict.expect(alone, "operator", "undid another's edit:", apply)
    for seen in only(MapSeen, history):
        alone = marks.setdefault(seen.version, seen.mark) == seen.mark
        verdict.expect(alone, seen.node, "has a second map of one version:", seen)
        sent = [(it.version, it.mark) for it in applies if it.since < seen.until]
        known = (seen.version, seen.mark) in [(0, 0), (FOUNDING, 0), *sent]
        verdict.expect(known, seen.node, "has a map that was denied or never sent:", seen)
        if seen.ready:  # a command names the nodes that it has not reached
            due = [c.version for c in confirmed if c.until < seen.since and seen.node not in c.said]
            least = max(due, default=0)
            verdict.expect(seen.version >= least, seen.node, f"is ready without map {least}:", seen)
    for last in {seen.node: seen for seen in only(MapSeen, history)}.values():
        verdict.expect(last.version == max(marks), last.node, "ends on an old map:", last)
    verdict.figures.update(
        confirmed=len(confirmed), unknown=len(applies) - len(confirmed),
        denied=len(only(MapApplied, history)) - len(applies),
    )
    return verdict


def _denied(apply: MapApplied) -> bool:
    return apply.status == BAD_INPUT or SAYS_NEVER.lower() in apply.said.lower()
