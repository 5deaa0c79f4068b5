"""Judges of the ledger: what was taken back stays so, and what was sold works within its terms."""

from collections import defaultdict
from collections.abc import Callable, Iterator
from math import inf

from conformance.judge.verdict import Verdict
from conformance.record import SECOND
from conformance.shop.events import (
    COMMITTED, REFUSED, SERVED, Change, Event, Lapse, Report, Sale, Step, Use, only,
)

CLOCK_SLACK = 2 * SECOND
WAITS_FOR_NODES = ("revoke", "refund", "unpublish")
PLAIN_DOORS = ("master", "playlist", "segment")


class Changes:
    def __init__(self, ledger: list[Event]) -> None:
        self.all = only(Change, ledger)
        self._lapses = only(Lapse, ledger)

    def binds_from(self, change: Change, node: str) -> float:
        """When the node, or with no name every node, had confirmed it or a later change."""
        if change.outcome != COMMITTED:
            return inf
        if change.verb == "delete":
            return change.until
        return min((
            other.until for other in self.all
            if other.outcome == COMMITTED and other.verb in WAITS_FOR_NODES
            and (other is change or other.since >= change.until)
            and not (node in other.unconfirmed if node else other.unconfirmed)
        ), default=inf)

    def is_owed(self, change: Change, node: str, since: int, until: int) -> bool:
        return self.binds_from(change, node) < since and not self._lapsed(change, since, until)

    def owed(self, sale: Sale, use: Use) -> Iterator[Change]:
        """The denials by which this use must fail."""
        for change in self._concerning(sale, use):
            if not self.is_owed(change, use.node, use.since, use.until):
                continue
            if change.verb == "unpublish":
                if not any(back.since < use.until for back in self._returns(change)):
                    yield change
            elif change.verb in ("retire", "delete") or sale.until < change.since:
                yield change

    def may_deny(self, sale: Sale, use: Use) -> bool:
        for change in self._concerning(sale, use):
            if change.since > use.until or change.verb == "delete":
                continue
            if change.verb == "unpublish":
                backs = self._returns(change)
                if not any(self.is_owed(back, use.node, use.since, use.until) for back in backs):
                    return True
            elif sale.since < change.until or self._lapsed(change, sale.since, sale.until):
                return True
        return False

    def deleted(self, since: int, until: int) -> set[str]:
        deletes = (change for change in self.all if change.verb == "delete")
        return {change.target for change in deletes if self.is_owed(change, "", since, until)}

    def _concerning(self, sale: Sale, use: Use) -> Iterator[Change]:
        """A signed path names no viewer, so it outlives a revocation."""
        personal = use.form != "path"
        for change in self.all:
            if {
                "revoke": personal and change.target == sale.viewer
                and change.show in ["", *sale.shows],
                "refund": personal and change.target == sale.order,
                "retire": change.target == sale.key,
                "delete": change.target == sale.viewer and use.door == "upload",
                "unpublish": change.show in (sale.shows[0], sale.shows[use.camera]),
                "publish": False,
            }[change.verb]:
                yield change

    def _returns(self, unpublishing: Change) -> list[Change]:
        return [
            change for change in self.all if change.verb == "publish"
            and change.show == unpublishing.show and change.until > unpublishing.since
        ]

    def _lapsed(self, change: Change, since: int, until: int) -> bool:
        return any(
            lapse.backup < change.until < lapse.since < until and since < lapse.until
            for lapse in self._lapses
        )


def _uses(ledger: list[Event]) -> Iterator[tuple[Sale, Use]]:
    sales = {sale.ticket: sale for sale in only(Sale, ledger)}
    return ((sales[use.ticket], use) for use in only(Use, ledger))


def denials(ledger: list[Event]) -> Verdict:
    """No door opens to a ticket or pass that was taken back. The figures count tries by cause."""
    verdict, changes = Verdict(), Changes(ledger)
    tries: dict[str, float] = defaultdict(int)
    for sale, use in _uses(ledger):
        if owed := list(changes.owed(sale, use)):
            verdict.expect(use.verdict != SERVED, sale.viewer, f"despite a {owed[0].verb}:", use)
            for verb in {change.verb for change in owed}:
                tries[verb] += 1
    verdict.figures |= tries
    return verdict


def good_tickets(ledger: list[Event]) -> Verdict:
    """A fault may leave a good ticket without an answer, but never has it refused."""
    verdict, changes = Verdict(), Changes(ledger)
    for sale, use in _uses(ledger):
        is_over = sale.ends and use.until > sale.ends - CLOCK_SLACK
        if use.verdict in (SERVED, REFUSED) and not is_over and not _is_abroad(sale, use):
            if not changes.may_deny(sale, use):
                verdict.expect(use.verdict == SERVED, sale.viewer, "refused for no cause:", use)
    return verdict


def terms(ledger: list[Event], key_segment: Callable[[int], int]) -> Verdict:
    """A ticket's end, countries and range hold at every door, and on its passes."""
    verdict = Verdict()
    tries: dict[str, float] = defaultdict(int)
    for sale, use in _uses(ledger):
        served = use.verdict == SERVED
        if sale.ends and use.since > sale.ends + CLOCK_SLACK and use.form != "path":
            tries["ended"] += 1
            verdict.expect(not served, sale.viewer, "after its end:", use)
        if _is_abroad(sale, use):
            tries["abroad"] += 1
            verdict.expect(not served, sale.viewer, "outside its countries:", use)
        if sale.until_s and use.seconds:
            tries["range"] += 1
            first = key_segment(sale.from_s) if use.door in ("play", "base") else sale.from_s
            inside = first <= min(use.seconds) and max(use.seconds) < sale.until_s
            verdict.expect(inside, sale.viewer, "outside its range:", use)
    verdict.figures |= tries
    return verdict


def _is_abroad(sale: Sale, use: Use) -> bool:
    """The plain rendition knows no country, and so takes no ticket that names any."""
    return bool(sale.countries) and (use.door in PLAIN_DOORS or use.country not in sale.countries)


def erasures(ledger: list[Event]) -> Verdict:
    """No report names a deleted viewer."""
    verdict, changes = Verdict(), Changes(ledger)
    for report in only(Report, ledger):
        for viewer in changes.deleted(report.since, report.until):
            verdict.expect(viewer not in report.viewers, viewer, "deleted, yet in", report[:3])
    return verdict


def steps(ledger: list[Event]) -> Verdict:
    verdict = Verdict()
    for step in only(Step, ledger):
        verdict.expect(step.held, "operator", f"{step.what}:", step.said)
    return verdict
