"""Sales, revocations, the catalogue and the schedule are linearizable, and sites obey that order.

Each viewer of the lasting shows, each passing title and each showing is one object. A history is
linearizable if that of each object is. A site follows the log and may lag, so its answer is a read
that may lie in the past, but not before the sale, nor before a change that the site has confirmed.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence

from conformance.history.events import (
    ADMITTED, NO_VERDICT, Booking, Command, Event, Join, Listing, Sale, only,
)
from conformance.history.outcomes import (
    BAD_INPUT, COMMITTED, NEVER, SAYS_NEVER, UNKNOWN, binds, outcome, shows_named,
)
from conformance.history.search import Operation, State, misfit, reading
from conformance.judge.verdict import Verdict

LASTING = ["feature", "support"]
Live = frozenset[tuple[int, str]]  # a viewer's tickets that work, each with its title
OnSale = tuple[tuple[str, float], ...]  # oldest first: a version, and when its publish ended


def revocations(history: list[Event]) -> Verdict:
    verdict, joins = Verdict(), _Joins(history)
    commands = [command for command in only(Command, history) if command.viewer]
    sales = [sale for sale in only(Sale, history) if sale.title in LASTING and joins.of(sale)]
    for viewer in sorted({sale.viewer for sale in sales}):
        changes = {
            command: _change(command, _revoke(command.title))
            for command in commands if command.viewer == viewer and outcome(command) != NEVER
        }
        operations = list(changes.values())
        for sale in (sale for sale in sales if sale.viewer == viewer):
            operations += _ticket(sale, joins, changes)
        _search(verdict, viewer, frozenset(), operations)
    verdict.figures.update(Counter(map(outcome, commands)))
    verdict.figures.update(Counter(s.verdict for sale in sales for s in joins.of(sale)))
    return verdict


def catalogue(history: list[Event]) -> Verdict:
    verdict, joins = Verdict(), _Joins(history)
    commands = [command for command in only(Command, history) if not command.viewer]
    sales = [sale for sale in only(Sale, history) if sale.status in (200, 404)]
    for title in sorted({command.title for command in commands} | {sale.title for sale in sales}):
        changes = {
            command: _change(command, _shelve(command)) for command in commands
            if command.title == title and (outcome(command) != NEVER or _found_none(command))
        }
        operations = list(changes.values())
        operations += [_listed(listing, title) for listing in only(Listing, history)]
        for sale in (sale for sale in sales if sale.title == title):
            operations += _version_sold(sale, joins, changes)
        _search(verdict, title, (), operations)
    verdict.figures.update(Counter(map(outcome, commands)))
    verdict.figures.update(Counter(f"sales_{sale.status}" for sale in sales))
    return verdict


def schedule(history: list[Event]) -> Verdict:
    """The state of a showing's name is its start, or 0. A ticket works while its start stands."""
    verdict, joins = Verdict(), _Joins(history)
    bookings = [booking for booking in only(Booking, history) if SAYS_NEVER not in booking.said]
    for name in sorted({booking.name for booking in bookings}):
        steps = [step for it in bookings if it.name == name for step in _booked(it, joins)]
        _search(verdict, name, 0, steps)
    verdict.figures.update(sorted(Counter(f"{it.verb}_{it.status}" for it in bookings).items()))
    verdict.figures.update(Counter(s.verdict for it in bookings for s in joins.of(it)))
    return verdict


class _Joins:
    def __init__(self, history: list[Event]) -> None:
        withdrawals = [c for c in only(Command, history) if c.verb != "publish"]
        sites = {join.site for join in only(Join, history)}
        self._confirmed = {site: [c for c in withdrawals if binds(c, site)] for site in sites}
        self._by_ticket: dict[int, list[Join]] = defaultdict(list)
        for join in only(Join, history):
            if join.verdict != NO_VERDICT:
                self._by_ticket[join.ticket].append(join)

    def of(self, sale: Sale | Booking) -> list[Join]:
        return self._by_ticket[sale.ticket]

    def reads(
        self, sale: Sale | Booking, sold: Operation[State],
        changes: dict[Command, Operation[State]], works: Callable[[State], bool],
    ) -> Iterator[Operation[State]]:
        for join in self.of(sale):
            confirmed = [c.since for c in self._confirmed[join.site] if c.until < join.since]
            after = [sold, *(changes[command] for command in changes if _obeys(join, command))]
            fits = works if join.verdict == ADMITTED else lambda state: not works(state)
            since = max([sale.since, *confirmed])
            yield reading((join, sale), since, join.until, fits, after)


def _obeys(join: Join, command: Command) -> bool:
    return command.until < join.since and binds(command, join.site)


def _found_none(command: Command) -> bool:
    return command.verb == "unpublish" and command.status == BAD_INPUT


def _end(command: Command) -> float:
    return math.inf if outcome(command) == UNKNOWN else command.until


def _change(command: Command, step: Callable[[State], list[State]]) -> Operation[State]:
    return Operation(command, command.since, _end(command), step)


def _revoke(title: str) -> Callable[[Live], list[Live]]:
    return lambda live: [frozenset(ticket for ticket in live if title not in ("", ticket[1]))]


def _ticket(
    sale: Sale, joins: _Joins, changes: dict[Command, Operation[Live]]
) -> list[Operation[Live]]:
    ticket = sale.ticket, sale.title
    sold: Operation[Live] = Operation(sale, sale.since, sale.until, lambda live: [live | {ticket}])
    return [sold, *joins.reads(sale, sold, changes, lambda live: ticket in live)]


def _ids(state: OnSale) -> set[str]:
    return {show for show, _ in state}


def _shelve(command: Command) -> Callable[[OnSale], list[OnSale]]:
    def publish(state: OnSale) -> list[OnSale]:
        """Versions rank by date, so of two publishes that overlap, either may be the newer."""
        others = tuple(version for version in state if version[0] != command.show)
        return [
            (*others[:place], (command.show, command.until), *others[place:])
            for place in range(len(others) + 1)
            if all(ended > command.since for _, ended in others[place:])
        ]

    def unpublish(state: OnSale) -> list[OnSale]:
        return [()] if outcome(command) == UNKNOWN or _ids(state) <= shows_named(command) else []

    return publish if command.verb == "publish" else unpublish


def _listed(listing: Listing, title: str) -> Operation[OnSale]:
    ids = set(listing.shows.get(title, []))
    return reading(listing, listing.since, listing.until, lambda state: _ids(state) == ids)


def _version_sold(
    sale: Sale, joins: _Joins, changes: dict[Command, Operation[OnSale]]
) -> list[Operation[OnSale]]:
    newest = {sale.show} if sale.status == 200 else set()
    sold: Operation[OnSale] = reading(
        sale, sale.since, sale.until, lambda state: _ids(state[-1:]) == newest
    )
    if sale.title in LASTING:
        return [sold]
    committed = {
        command: change for command, change in changes.items()
        if outcome(command) == COMMITTED and command.show in ("", sale.show)
    }
    return [sold, *joins.reads(sale, sold, committed, lambda state: sale.show in _ids(state))]


def _booked(call: Booking, joins: _Joins) -> list[Operation[int]]:
    answered, start = call.status in (200, 400, 404), call.start_ms
    until = call.until if answered else math.inf

    def change(state: int) -> list[int]:
        can = state != 0 if call.verb == "cancel" else state in (0, start)
        return [start if can else state] * (not answered or can == (call.status == 200))

    if call.verb in ("schedule", "cancel"):
        return [Operation(call, call.since, until, change)]
    read: Operation[int] = reading(call, call.since, until, lambda state: state == start)
    return [read, *joins.reads(call, read, {}, lambda state: state == start)] * answered


def _search(
    verdict: Verdict, who: str, start: State, operations: Sequence[Operation[State]]
) -> None:
    verdict.figures["operations"] = verdict.figures.get("operations", 0) + len(operations)
    try:
        stuck_at = misfit(start, operations)
        verdict.expect(stuck_at is None, who, "no order explains", stuck_at)
    except OverflowError as error:
        verdict.cannot_tell(who, "the search gave up:", error)
