"""A revocation or an unpublishing ends a viewing within 10 s, and for good."""

from conformance.judge.case import Case, Visit
from conformance.judge.verdict import Verdict
from conformance.record import SECOND, Asked, Base, Beat, Resold, Welcomed, Withdrawn

WITHIN = 10 * SECOND
LAST_STRETCH = 3 * SECOND
STATUSES = 0, 3


def withdrawals(case: Case) -> Verdict:
    """A site that the command named as unconfirmed has until the faults are over.

    Every other site has 10 s from the start of the command, whatever becomes of it later.
    """
    verdict = Verdict()
    waits: dict[bool, list[int]] = {False: [], True: []}
    for visit in case.visits:
        command = next((event for event in visit.events if isinstance(event, Withdrawn)), None)
        if not command:
            continue
        who = visit.name
        resold = next((event.t for event in visit.events if isinstance(event, Resold)), None)
        end = resold or visit.left.t
        served = _last_served(visit, end)
        dials = [e.t for e in visit.events if isinstance(e, Asked) and not e.number and e.t < end]
        verdict.expect(command.status in STATUSES, who, "the command failed:", command)
        if not served or max([*dials, *served.values()]) < command.since + WITHIN:
            verdict.cannot_tell(who, "it was never served, or gave up within 10 s of", command)
        for site, t in served.items():
            excused = site in command.unconfirmed
            limit = end - LAST_STRETCH if excused else command.since + WITHIN
            late = f"{site} served it this many ms after the command began:"
            verdict.expect(t <= limit, who, late, (t - command.since) // 1000)
            if t > command.since:
                waits[excused].append(t - command.since)
        if resold:
            plays = any(isinstance(event, Base) and event.t > resold for event in visit.events)
            verdict.expect(plays, who, "a ticket that was sold afterwards did not work")
    verdict.summarise("ended", waits[False])
    verdict.summarise("unconfirmed", waits[True])
    return verdict


def _last_served(visit: Visit, before: int) -> dict[str, int]:
    """By site. Every burst begins with a beat, so beats cover the media too."""
    sites = {event.link: event.site for event in visit.events if isinstance(event, Welcomed)}
    return {
        sites[event.link]: event.t for event in visit.events
        if isinstance(event, (Welcomed, Beat)) and event.t < before
    }
