"""The judges of a history accept what the manual allows, and reject each spoiled record."""

import itertools
import math
import random
import unittest
from collections.abc import Callable, Sequence

from conformance.history import linear, maps, service
from conformance.history.events import (
    ADMITTED, NO_VERDICT, REFUSED, Booking, Command, Event, Join, Listing, MapApplied, MapSeen,
    Outage, Sale, Step,
)
from conformance.history.search import Operation, misfit, reading
from conformance.judge.verdict import Verdict
from conformance.record import SECOND

OLD, NEW = "a" * 64, "b" * 64
DONE = 0, "Revoked the tickets of 'ann'."
NOT_AT_S1 = 3, "lumen: not confirmed by s1 at https://h\nRevoked the tickets of 'ann'."
NEVER = 3, "lumen: no leader. Nothing was changed, and nothing will be"
PERHAPS = 3, "lumen: no leader. The change may still take effect"


def sale(t: int, ticket: int = 1, viewer: str = "ann", status: int = 200) -> Sale:
    return Sale(t, t + 1, "origin1", viewer, "feature", ticket, status, OLD)


def sold(t: int, show: str, ticket: int = 1) -> Sale:
    return Sale(t, t + 1, "origin1", "bob", "encore", ticket, 200 if show else 404, show)


def shown(t: int, verdict: str, ticket: int = 1, site: str = "s1") -> Join:
    return Join(t, t + 1, site, ticket, verdict, "")


def revoke(t: int, end: tuple[int, str] = DONE, viewer: str = "ann", title: str = "") -> Command:
    return Command(t, t + 9, "revoke", viewer, title, "", *end)


def publish(t: int, show: str, end: tuple[int, str] = (0, "")) -> Command:
    return Command(t, t + 9, "publish", "", "encore", show, *end)


def unpublish(t: int, end: tuple[int, str] = (0, f"Unpublished {OLD} (encore).")) -> Command:
    return Command(t, t + 9, "unpublish", "", "encore", "", *end)


def booked(t: int, verb: str, start_ms: int = 0, status: int = 200, said: str = "") -> Booking:
    return Booking(t, t + 1, "origin1", verb, "gala", start_ms, int(verb == "sell"), status, said)


def applied(t: int, mark: int, end: tuple[int, str] = (0, "Map 1 is in force")) -> MapApplied:
    return MapApplied(t, t + 9, 1, mark, *end)


def runs_on(t: int, version: int, mark: int, ready: bool = True) -> MapSeen:
    return MapSeen(t, t + 1, "s1", ready, version, mark)


class HistoryCase(unittest.TestCase):
    def check(
        self, judge: Callable[[list[Event]], Verdict], held: bool, cases: dict[str, list[Event]]
    ) -> None:
        for name, history in cases.items():
            with self.subTest(name):
                verdict = judge(history)
                self.assertEqual((verdict.held, not verdict.violations), (held, held))


class ScheduleTest(HistoryCase):
    SOLD: list[Event] = [booked(0, "schedule", 7), booked(10, "sell", 7)]
    CANCELLED: list[Event] = [*SOLD, booked(20, "cancel")]

    def test_accepts(self) -> None:
        self.check(linear.schedule, True, {
            "a site that lags": [*self.CANCELLED, shown(30, ADMITTED), shown(40, REFUSED)],
            "a name that is taken": [*self.SOLD, booked(20, "schedule", 8, 400)],
            "an unknown outcome that takes effect late": [
                booked(0, "schedule", 7, 503), booked(10, "find"), booked(20, "find", 7),
            ],
        })

    def test_rejects(self) -> None:
        self.check(linear.schedule, False, {
            "a lost showing": [*self.SOLD, booked(20, "find")],
            "a lost cancel": [*self.CANCELLED, booked(30, "find", 7)],
            "a moved showing": [*self.SOLD, booked(20, "schedule", 8)],
            "a cancel that finds nothing": [*self.SOLD, booked(20, "cancel", 0, 404)],
            "a good ticket refused": [*self.SOLD, shown(20, REFUSED)],
            "a site that has confirmed more": [*self.CANCELLED, revoke(30), shown(50, ADMITTED)],
            "a denied change": [booked(0, "schedule", 7, 503, NEVER[1]), booked(10, "find", 7)],
        })


class MapsTest(HistoryCase):
    def test_accepts(self) -> None:
        first, last = applied(0, 7), runs_on(90, 1, 7)
        self.check(maps.maps, True, {
            "an old disk that is not ready": [first, runs_on(20, 0, 0, ready=False), last],
            "a rival that is refused": [first, applied(1, 8, (2, "")), last],
            "a node that was named": [
                applied(0, 7, (0, "Map 1 is in force. These do not answer: s1.")),
                runs_on(20, 0, 0), last,
            ],
        })

    def test_rejects(self) -> None:
        first, last = applied(0, 7), runs_on(90, 1, 7)
        self.check(maps.maps, False, {
            "ready on an old map": [first, runs_on(20, 0, 0), last],
            "two edits of one map": [first, applied(1, 8), last],
            "two maps of one version": [first, applied(1, 8, PERHAPS), runs_on(5, 1, 8), last],
            "a denied map": [first, applied(20, 8, NEVER)._replace(version=2), runs_on(40, 2, 8)],
            "a node that never learns": [first, runs_on(90, 0, 0, ready=False)],
        })


class RevocationsTest(HistoryCase):
    def test_accepts(self) -> None:
        self.check(linear.revocations, True, {
            "only earlier tickets end": [
                sale(0), revoke(10), sale(20, 2), shown(30, REFUSED), shown(30, ADMITTED, 2)],
            "a sale amid it goes first": [revoke(10), sale(12), shown(30, REFUSED)],
            "or last": [revoke(10), sale(12), shown(30, ADMITTED)],
            "another show": [sale(0), revoke(10, title="support"), shown(30, ADMITTED)],
            "a named site lags": [
                sale(0), revoke(10, NOT_AT_S1), shown(20, REFUSED, site="s2"), shown(30, ADMITTED)],
            "an unknown one never acts": [sale(0), revoke(10, PERHAPS), shown(30, ADMITTED)],
            "or acts late": [revoke(10, PERHAPS), sale(90), shown(99, REFUSED)],
        })

    def test_rejects(self) -> None:
        self.check(linear.revocations, False, {
            "a lost revocation": [sale(0), revoke(10), shown(30, ADMITTED)],
            "a dead new ticket": [revoke(10), sale(20), shown(30, REFUSED)],
            "a refusal with no cause": [sale(0), revoke(10, viewer="bob"), shown(30, REFUSED)],
            "a refusal before its cause": [sale(0), shown(5, REFUSED), revoke(10)],
            "another show": [sale(0), revoke(10, title="support"), shown(30, REFUSED)],
            "a denied change acts": [sale(0), revoke(10, NEVER), shown(30, REFUSED)],
            "an unnamed site lags": [
                sale(0), revoke(10, NOT_AT_S1), shown(30, ADMITTED, site="s2")],
            "a site skips a change": [
                sale(0), revoke(10, NOT_AT_S1), revoke(20, viewer="bob"), shown(40, ADMITTED)],
            "two sales swap": [
                revoke(10), sale(11), sale(15, 2), shown(30, ADMITTED), shown(30, REFUSED, 2)],
            "an unknown one is undone": [
                sale(0), revoke(10, PERHAPS), shown(20, REFUSED), revoke(30, viewer="bob"),
                shown(50, ADMITTED)],
            "an unknown one acts twice": [
                sale(0), revoke(10, PERHAPS), shown(20, REFUSED), sale(30, 2),
                shown(40, REFUSED, 2)],
        })

    def test_a_history_without_verdicts_proves_nothing(self) -> None:
        self.assertFalse(linear.revocations([sale(0), shown(5, NO_VERDICT)]).held)


class CatalogueTest(HistoryCase):
    def test_accepts(self) -> None:
        self.check(linear.catalogue, True, {
            "a show returns with its tickets": [
                publish(0, OLD), sold(10, OLD), unpublish(20), sold(30, "", 2), shown(30, REFUSED),
                publish(40, OLD), shown(50, ADMITTED)],
            "either of two at once is newer": [
                publish(0, OLD), publish(1, NEW), sold(3, OLD), sold(20, OLD),
                Listing(30, 31, "origin1", {"encore": [OLD, NEW]})],
            "a stored show is found late": [publish(0, OLD, PERHAPS), sold(20, ""), sold(30, OLD)],
        })

    def test_rejects(self) -> None:
        self.check(linear.catalogue, False, {
            "a lost publish": [publish(0, OLD), sold(20, "")],
            "a former version": [publish(0, OLD), publish(10, NEW), sold(20, OLD)],
            "a read goes back": [publish(0, OLD), sold(2, OLD), sold(5, "")],
            "a lost unpublishing": [publish(0, OLD), unpublish(10), sold(20, OLD)],
            "a stale list": [
                publish(0, OLD), unpublish(10), Listing(20, 21, "origin1", {"encore": [OLD]})],
            "a denied change acts": [publish(0, OLD), unpublish(10, NEVER), sold(20, "")],
            "an unnamed version goes": [publish(0, NEW), unpublish(10)],
            "a show on sale is unknown": [publish(0, OLD), unpublish(10, (2, "no show has"))],
            "a site plays it on": [
                publish(0, OLD), sold(10, OLD), unpublish(20), shown(30, ADMITTED)],
            "a site ignores its return": [
                publish(0, OLD), sold(10, OLD), unpublish(20), publish(30, OLD),
                shown(40, REFUSED)],
        })


class ServiceTest(HistoryCase):
    def test_one_down(self) -> None:
        outage = Outage(SECOND, 6 * SECOND, "kill", 1, ["origin1"])
        steady: list[Event] = [outage, sale(SECOND - 1), sale(4 * SECOND - 1)]
        self.check(service.one_down, True, {"a stop of 3 s": [*steady, revoke(2 * SECOND)]})
        self.check(service.one_down, False, {
            "a longer one": [outage, sale(SECOND - 1), sale(4 * SECOND)],
            "one that never ends": [outage, sale(2 * SECOND), sale(4 * SECOND, status=503)],
            "a change fails": [*steady, revoke(2 * SECOND, NEVER)],
            "a site lags": [Outage(0, SECOND, "kill", 1, ["s1"]), revoke(1, NOT_AT_S1)],
            "a site admits nobody": [Outage(0, 6 * SECOND, "kill", 1, ["s1"])],
        })

    def test_two_down(self) -> None:
        start: list[Event] = [sale(0, 1, service.REGULAR), Outage(5, 99, "", 2, ["origin1", "s1"])]
        self.check(service.two_down, True, {"as promised": [
            *start, sale(10, 2, status=503), revoke(10, NEVER), revoke(10, PERHAPS),
            shown(10, ADMITTED),
        ]})
        self.check(service.two_down, False, {
            "a sale": [*start, sale(10, 2)],
            "a commit": [*start, revoke(10)],
            "a vague failure": [*start, revoke(10, (3, "timed out"))],
            "a viewer is kept out": [*start, shown(10, NO_VERDICT)],
        })

    def test_steps(self) -> None:
        self.check(service.steps, False, {"failed": [Step(0, 1, "rebuild", False, "")]})


class SearchTest(unittest.TestCase):
    def test_agrees_with_trying_every_order(self) -> None:
        chance, outcomes = random.Random(1), set()
        for _ in range(300):
            operations = [_on_a_register(chance) for _ in range(5)]
            fits = any(map(_is_legal, itertools.permutations(operations)))
            self.assertEqual(misfit(0, operations) is None, fits)
            outcomes.add(fits)
        self.assertEqual(outcomes, {True, False})


def _on_a_register(chance: random.Random) -> Operation[int]:
    since, value = chance.randrange(10), chance.randrange(3)
    until = since + chance.randrange(5)
    if chance.random() < 0.5:
        return reading("read", since, until, lambda state: state == value)
    return Operation("write", since, chance.choice([until, until, math.inf]), lambda _: [value])


def _is_legal(order: Sequence[Operation[int]]) -> bool:
    states = [0]
    for operation in order:
        states = [later for state in states for later in operation.step(state)]
    return bool(states) and all(b.until >= a.since for a, b in itertools.combinations(order, 2))
