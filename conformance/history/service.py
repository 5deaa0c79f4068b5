"""What the cluster still does while members are down, and what the operator's steps achieve."""

from conformance.history.events import (
    ADMITTED, Command, Event, Join, Outage, Sale, Step, only,
)
from conformance.history.outcomes import (
    BAD_INPUT, COMMITTED, FAILED, SAYS_NEVER, SAYS_PERHAPS, binds, outcome,
)
from conformance.judge.verdict import Verdict
from conformance.record import SECOND

REGULAR = "regular"  # viewers that are never revoked, and buy and join all the time
LONGEST_STOP = 3 * SECOND


def one_down(history: list[Event]) -> Verdict:
    """No well origin goes 3 s without a sale, nor a well site without admitting or obeying."""
    verdict, stops = Verdict(), []
    for outage in _outages(history, 1):
        for node in outage.well:
            ends = [s.until for s in only(Sale, history) if s.origin == node and s.status == 200]
            ends += [s.until for s in _joins(history, node) if s.verdict == ADMITTED]
            last = max((end for end in ends if end <= outage.since), default=outage.since)
            times = [last, *sorted(end for end in ends if last < end < outage.until), outage.until]
            stop = max(later - earlier for earlier, later in zip(times, times[1:]))
            verdict.expect(stop <= LONGEST_STOP, node, f"stopped for {stop // 1000} ms in", outage)
            stops.append(stop)
        for command in _commands_in(history, outage):
            settled = outcome(command) == COMMITTED or command.status == BAD_INPUT
            overtaken = "unpublished meanwhile" in command.said
            verdict.expect(settled or overtaken, outage.what, "did not commit:", command)
            if outcome(command) == COMMITTED:
                late = [node for node in outage.well if not binds(command, node)]
                verdict.expect(not late, outage.what, f"did not reach {late} in 3 s:", command)
    verdict.summarise("stop", stops)
    return verdict


def two_down(history: list[Event]) -> Verdict:
    """Sales get 503, commands exit with 3 and say what may happen, and old tickets still admit."""
    verdict = Verdict()
    for outage in _outages(history, 2):
        for sale in only(Sale, history):
            if sale.origin in outage.well and _within(outage, sale):
                verdict.expect(sale.status == 503, outage.what, "not 503:", sale)
        for command in _commands_in(history, outage):
            clear = (SAYS_NEVER in command.said) != (SAYS_PERHAPS in command.said)
            verdict.expect(command.status == FAILED and clear, outage.what, "unclear:", command)
        for join in (join for site in outage.well for join in _joins(history, site)):
            if _within(outage, join):
                verdict.expect(join.verdict == ADMITTED, outage.what, "not admitted:", join)
    return verdict


def steps(history: list[Event]) -> Verdict:
    verdict = Verdict()
    for step in only(Step, history):
        verdict.expect(step.held, step.what, "failed:", step.said)
    return verdict


def _outages(history: list[Event], members_down: int) -> list[Outage]:
    return [outage for outage in only(Outage, history) if outage.members_down == members_down]


def _within(outage: Outage, event: Event) -> bool:
    return outage.since <= event.since and event.until <= outage.until


def _commands_in(history: list[Event], outage: Outage) -> list[Command]:
    return [c for c in only(Command, history) if c.verb != "propose" and _within(outage, c)]


def _joins(history: list[Event], site: str) -> list[Join]:
    tickets = {sale.ticket for sale in only(Sale, history) if REGULAR in sale.viewer}
    return [s for s in only(Join, history) if s.site == site and s.ticket in tickets]
