"""The shop's judges pass one good ledger, and reject it after one thing is spoiled."""

import unittest

from conformance.judge.verdict import Verdict
from conformance.record import SECOND
from conformance.shop import judges
from conformance.shop.events import (
    COMMITTED, REFUSED, SERVED, UNKNOWN, Change, Event, Lapse, Report, Sale, Use,
)

SALE = Sale(0, SECOND, 1, "ann", "A-1", ["stage", "drums"], 23, 49, 0, [], "key")


def change(at_s: int, verb: str, target: str = "", show: str = "", late: str = "") -> Change:
    return Change(at_s * SECOND, (at_s + 1) * SECOND, verb, target, show, COMMITTED, [late], "")


def use(at_s: int, verdict: str = SERVED) -> Use:
    t = at_s * SECOND
    return Use(t, t + 1, 1, "pass", "play", "s1", 1, "NO", verdict, [24, 26], "")


def terms(*ledger: Event) -> Verdict:
    return judges.terms(list(ledger), lambda segment: segment - segment % 4)


class ShopTest(unittest.TestCase):
    def is_denied(self, *events: Event) -> bool:
        return judges.denials([SALE, *events]).violations > 0

    def may_refuse(self, *events: Event) -> bool:
        return judges.good_tickets([SALE, *events]).violations == 0

    def test_each_denial_binds_once_it_is_confirmed_and_excuses_once_it_has_begun(self) -> None:
        for denial in (
            change(10, "revoke", "ann"), change(10, "revoke", "ann", "drums"),
            change(10, "refund", "A-1"), change(10, "unpublish", show="stage"),
            change(10, "unpublish", show="drums"),
        ):
            self.assertFalse(self.is_denied(denial, use(11)))
            self.assertTrue(self.is_denied(denial, use(12)))
            self.assertFalse(self.is_denied(denial._replace(outcome=UNKNOWN), use(12)))
            self.assertFalse(self.may_refuse(denial, use(9, REFUSED)))
            self.assertTrue(self.may_refuse(denial, use(10, REFUSED)))

    def test_a_denial_of_something_else_excuses_nothing(self) -> None:
        for denial in (
            change(10, "revoke", "A-1"), change(10, "revoke", "ann", "crowd"),
            change(10, "refund", "ann"), change(-5, "refund", "A-1"), change(10, "delete", "ann"),
            change(10, "retire", "other"), change(10, "unpublish", show="drums"),
        ):
            self.assertFalse(self.may_refuse(denial, use(20, REFUSED)._replace(camera=0)))

    def test_a_node_that_has_not_confirmed_is_bound_by_the_next_change(self) -> None:
        for denial in change(10, "refund", "A-1", late="s1"), change(10, "retire", "key"):
            self.assertFalse(self.is_denied(denial, use(20)))
            self.assertTrue(self.is_denied(denial, change(15, "revoke", "nobody"), use(20)))

    def test_a_signed_path_outlives_a_revocation_but_not_its_key(self) -> None:
        path, revocation = use(20)._replace(form="path"), change(15, "revoke", "ann")
        self.assertFalse(self.is_denied(revocation, path))
        self.assertTrue(self.is_denied(change(10, "retire", "key"), revocation, path))

    def test_a_lapse_excuses_only_what_the_backup_lacks_and_only_while_it_lasts(self) -> None:
        refund, lapse = change(10, "refund", "A-1"), Lapse(15 * SECOND, 25 * SECOND, 5 * SECOND)
        self.assertFalse(self.is_denied(refund, lapse, use(20)))
        self.assertTrue(self.is_denied(refund, lapse, use(14)))
        self.assertTrue(self.is_denied(refund, lapse, use(26)))
        self.assertTrue(self.is_denied(refund, lapse._replace(backup=12 * SECOND), use(20)))

    def test_a_range_begins_at_its_key_segment_only_for_the_base_layer(self) -> None:
        for door, seconds, held in (
            ("play", [20, 48], True), ("play", [19], False), ("play", [49], False),
            ("tile", [23], True), ("tile", [22], False), ("segment", [48, 51], False),
        ):
            self.assertEqual(terms(SALE, use(5)._replace(door=door, seconds=seconds)).held, held)

    def test_an_end_and_countries(self) -> None:
        sale = SALE._replace(ends=10 * SECOND, countries=["NO"])
        self.assertTrue(terms(sale, use(12), use(13, REFUSED)).held)
        self.assertFalse(terms(sale, use(13)).held)
        self.assertFalse(terms(sale, use(5)._replace(country="")).held)
        self.assertFalse(terms(sale, use(5)._replace(door="master")).held)

    def test_a_deleted_viewer_saves_nothing_and_is_in_no_report(self) -> None:
        delete, report = change(10, "delete", "ann"), Report(12 * SECOND, 13 * SECOND, "", ["bob"])
        self.assertTrue(self.is_denied(delete, use(12)._replace(door="upload")))
        self.assertTrue(judges.erasures([delete, report]).held)
        self.assertFalse(judges.erasures([delete, report._replace(viewers=["ann"])]).held)
