"""Every judge passes one good record, and rejects it after one thing is spoiled."""

import io
import struct
import tempfile
import unittest
from collections.abc import Callable
from contextlib import redirect_stdout
from dataclasses import replace
from hashlib import sha256
from pathlib import Path

from conformance import record
from conformance.judge.access import withdrawals
from conformance.judge.backups import backups
from conformance.judge.capacity import grant_terms, link_capacity
from conformance.judge.case import Case, Origin
from conformance.judge.media import order, tile_bytes
from conformance.judge.one_site import one_site
from conformance.judge.report import CAMPAIGN_JUDGES as JUDGES, print_verdicts
from conformance.judge.service import operations, recovery, refusals, sharpness, viewings
from conformance.judge.timeliness import base_deadline, resume
from conformance.judge.traces import expiry, export, purge, show_deletes, traces
from conformance.judge.verdict import Verdict
from conformance.record import (
    Asked, BackedUp, Base, BasePiece, Beat, Deleted, Drained, Ended, Event, Exported, Garbled,
    Granted, Head, Joined, Left, Listed, Operated, Probed, Receipt, Record, Resold, Restored,
    Revived, Searched, ShowDeleted, Started, Stopped, Stored, Tile, TilePiece, Uploaded, Welcomed,
    Withdrawn,
)

MS = 1000
SHOW = "show"
LINK_RATE = 1_000_000
FULL_GRANT = 23_500  # 94.0% of the link for 25 ms


def tile_of(segment: int, tile: int, level: int) -> bytes:
    return bytes([segment, tile, level])


def pack_of(segment: int, level: int) -> bytes:
    return b"".join(tile_of(segment, tile, level) for tile in range(72))


def base(ms: int, link: int, segment: int) -> list[Event]:
    digest = sha256(pack_of(segment, 0)).hexdigest()
    t = ms * MS
    return [Head(t, link, segment), BasePiece(t, link, 225), Base(t, link, segment, digest, True)]


def burst(ms: int, link: int, round_trip_ms: int = 20, size: int = FULL_GRANT) -> list[Event]:
    """A bid at `ms`, answered with a grant. Each link's site has a clock of its own."""
    site_us, t = link * 10**9 + (ms + round_trip_ms // 2) * MS, (ms + round_trip_ms) * MS
    return [
        Asked(ms * MS, link, ms, 1, 0),
        Beat(t, link, site_us, ms, site_us, 1),
        Granted(t, link, ms, site_us, site_us + 25 * MS, size),
        TilePiece(t, link, ms, size),
    ]


def arrival(ms: int, link: int, base_from: int) -> list[Event]:
    welcome = Welcomed((ms + 50) * MS, link, f"s{link}", link, SHOW)
    return [Asked(ms * MS, link, 0, 1, base_from), welcome]


SHARP = Tile(1020 * MS, 1, 1, 30, 3, sha256(tile_of(1, 30, 3)).hexdigest(), True)
FIRST_BURST = burst(1000, 1)
LAST_BASE = base(3000, 2, 2)
SAVED = Receipt(1200 * MS, "key", 0)


def good_record() -> Record:
    """Ann plays three segments from 2 s on. Her first site dies at 1 s, and she moves."""
    ann: list[Event] = [
        Joined(0, 0.0, "ann", SHOW, True), Started(0, 2000 * MS, 0),
        *arrival(0, 1, 0), *base(100, 1, 0), *base(200, 1, 1), *FIRST_BURST, SHARP,
        Uploaded(1100 * MS, "key"), SAVED,
        *arrival(1500, 2, 2), Ended(1550 * MS, 1, -1, True), *burst(2500, 2), *LAST_BASE,
        Left(6000 * MS),
    ]
    return {
        "ann": ann,
        "traces1": [Stored(0, SHOW, "ann", "key")],
        "traces2": [Stored(0, SHOW, "ann", "key")],
        "export": [Exported(0, SHOW, "ann", "key")],
        "operator": [
            Probed(0, "a forged ticket", ["goodbye 1"], "goodbye 1"), Operated(0, "a drain", ""),
        ],
    }


class JudgesTest(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        for segment in range(3):
            folder = self.folder / SHOW / str(segment)
            folder.mkdir(parents=True)
            (folder / "index").write_bytes(struct.pack(">I34x", 3) * 432)
            for level in range(6):
                (folder / f"{level}.pack").write_bytes(pack_of(segment, level))
        (self.folder / SHOW / "manifest").write_bytes(struct.pack(">BI", 1, 3))
        self.record = good_record()
        self.keep_traces: int | None = None
        self.shared_links: dict[str, list[str]] = {}

    def case(self) -> Case:
        rates: dict[str, float] = {"s1": LINK_RATE, "s2": LINK_RATE, "both": LINK_RATE}
        return Case(self.record, Origin(self.folder), rates, self.keep_traces, self.shared_links)

    def verdict(self, judge: Callable[[Case], Verdict]) -> Verdict:
        return judge(self.case())

    def change(self, old: list[Event], new: list[Event]) -> None:
        """Edits Ann's events, and keeps them in order of time."""
        kept = [e for e in self.record["ann"] if not any(e is gone for gone in old)]
        self.assertEqual(len(kept) + len(old), len(self.record["ann"]))
        self.record["ann"] = sorted(kept + new, key=lambda event: event.t)

    def join(self, name: str, viewer: str, events: list[Event]) -> None:
        self.record[name] = [Joined(0, 0.0, viewer, SHOW, False), *events, Left(6000 * MS)]

    def passes(self, judge: Callable[[Case], Verdict]) -> None:
        self.assertTrue(self.verdict(judge).held, self.verdict(judge))

    def rejects(self, judge: Callable[[Case], Verdict], because: str) -> None:
        verdict = self.verdict(judge)
        self.assertFalse(verdict.held)
        self.assertIn(because, "\n".join(verdict.examples))

    def test_the_good_record_passes_every_judge(self) -> None:
        for judge in JUDGES:
            self.passes(judge)

    def share_the_link(self, first: int, second: int, from_ms: int, round_trip_ms: int = 4) -> None:
        """Two machines each grant so many bytes a tick for 200 ms; the first from 4 s on."""
        self.shared_links = {"both": ["s1", "s2"]}
        for name, link, size, start in ("bob", 1, first, 4000), ("eve", 2, second, from_ms):
            ticks = [burst(start + 25 * tick, link, round_trip_ms, size) for tick in range(8)]
            self.join(name, name, arrival(3000, link, 0) + sum(ticks, []))

    def test_machines_may_fill_their_link_together_or_in_turn(self) -> None:
        self.share_the_link(FULL_GRANT // 2, FULL_GRANT // 2, 4010)
        self.passes(link_capacity)
        self.share_the_link(FULL_GRANT, FULL_GRANT, 4210)
        self.passes(link_capacity)

    def test_machines_that_overbook_their_link_only_together_are_rejected(self) -> None:
        self.share_the_link(FULL_GRANT // 2, FULL_GRANT // 2 + 10, 4010)
        self.rejects(link_capacity, "both: grants took 94.0%")
        self.share_the_link(FULL_GRANT, FULL_GRANT, 4190)
        self.rejects(link_capacity, "both: grants took 188.0%")
        self.shared_links = {}
        self.passes(link_capacity)

    def test_a_change_of_slices_within_a_round_trip_is_undecided(self) -> None:
        self.share_the_link(FULL_GRANT, FULL_GRANT, 4210, round_trip_ms=20)
        self.rejects(link_capacity, "perhaps exceed the link")

    def test_the_base_layers_of_machines_count_together(self) -> None:
        self.share_the_link(1, 1, 4010)
        for name, link in ("bob", 1), ("eve", 2):
            self.record[name].insert(-1, BasePiece(4300 * MS, link, LINK_RATE // 2))
        self.rejects(link_capacity, "both: media took")

    def test_a_record_in_which_nothing_happened_passes_none(self) -> None:
        self.record = {}
        self.join("idle", "idle", [])
        self.assertEqual([judge for judge in JUDGES if self.verdict(judge).held], [])

    def test_a_record_that_was_cut_short_is_refused(self) -> None:
        recorder = record.Recorder(self.folder / "a.jsonl")
        recorder.add("ann", SHARP)
        recorder.close()
        self.assertEqual(record.read(self.folder), {"ann": [SHARP]})
        (self.folder / "b.jsonl").write_text('["Left", "ann", 1]\n')
        self.assertRaisesRegex(ValueError, "b.jsonl: cut short", record.read, self.folder)

    def test_a_tile_of_another_segment_position_or_level(self) -> None:
        for other in SHARP._replace(segment=0), SHARP._replace(tile=31), SHARP._replace(level=2):
            self.record = good_record()
            self.change([SHARP], [other])
            self.rejects(tile_bytes, "not the origin's")

    def test_a_right_tile_with_a_wrong_proof(self) -> None:
        self.change([SHARP], [SHARP._replace(proven=False)])
        self.rejects(tile_bytes, "not proven")

    def test_a_base_layer_that_differs_from_the_pack_by_one_bit(self) -> None:
        (self.folder / SHOW / "2/0.pack").write_bytes(b"\3" + pack_of(2, 0)[1:])
        self.rejects(tile_bytes, "not the origin's")

    def read_back_at(self, ms: int, *keys: str) -> None:
        self.keep_traces = 40_000 * MS
        for store in "traces1", "traces2":
            self.record[store] = [Stored(ms * MS, SHOW, "ann", key) for key in keys]

    def test_a_chunk_that_outlives_its_time(self) -> None:
        self.read_back_at(71_200, "key")
        self.assertEqual(self.verdict(expiry).checked, 0)
        self.read_back_at(71_201, "key")
        self.rejects(expiry, "expired, yet on")
        self.read_back_at(71_201, "a later key")
        self.passes(expiry)

    def test_a_chunk_that_goes_before_its_time(self) -> None:
        self.read_back_at(41_100, "a later key")
        self.rejects(traces, "saved, yet on []")
        self.read_back_at(41_101, "a later key")
        self.assertEqual(self.verdict(traces).violations, 0)

    def test_an_export_that_lacks_a_chunk_before_its_time(self) -> None:
        self.keep_traces = 40_000 * MS
        self.change([], [Uploaded(5000 * MS, "later")])
        for ms, violations in (41_100, 1), (41_101, 0):
            self.record["export"] = [Exported(ms * MS, SHOW, "ann", "later")]
            self.assertEqual(self.verdict(export).violations, violations)

    def test_a_deleted_chunk_that_stays_in_a_file(self) -> None:
        self.join("bob", "bob", [Uploaded(1, "bob's"), Deleted(2)])
        self.record["traces3"] = [Searched(0, True, ["key"])]
        self.passes(purge)
        self.record["operator"].append(ShowDeleted(1400 * MS, 1300 * MS, SHOW, 0, ""))
        self.rejects(purge, "in a file: key")
        for search, cause in [
            (Searched(0, True, ["bob's"]), "in a file: bob's"),
            (Searched(0, False, ["other"]), "never finished"),
            (Searched(0, True, []), "no chunk at all"),
        ]:
            self.record["traces3"] = [search]
            self.rejects(purge, cause)

    def test_a_skipped_segment(self) -> None:
        self.change(LAST_BASE, base(3000, 2, 1))
        self.rejects(order, "came Head")

    def test_going_back_needs_a_seek(self) -> None:
        self.change([], base(3500, 2, 0))
        self.rejects(order, "after segment 2")
        self.change([], [Asked(3400 * MS, 2, 3400, 2, 0)])
        self.passes(order)

    def test_a_sharp_tile_before_its_base_layer(self) -> None:
        self.change([SHARP], [SHARP._replace(segment=2)])
        self.rejects(order, "before its base layer")

    def test_a_garbled_message(self) -> None:
        self.change([], [Garbled(1, 1, "type 99")])
        self.rejects(order, "type 99")

    def test_two_viewers_grants_that_overbook_the_link_by_a_little(self) -> None:
        self.join("bob", "bob", arrival(0, 1, 0) + burst(1025, 1, size=20))
        self.passes(link_capacity)
        self.join("bob", "bob", arrival(0, 1, 0) + burst(1024, 1, size=20))
        self.rejects(link_capacity, "grants took 94.1%")

    def test_base_bytes_that_overbook_the_link(self) -> None:
        self.change([], [BasePiece(1030 * MS, 1, LINK_RATE)])
        self.rejects(link_capacity, "media took")

    def test_sharp_bytes_beyond_their_grant_or_without_one(self) -> None:
        for grant in 1000, 77:
            self.record = good_record()
            self.change([], [TilePiece(1021 * MS, 1, grant, 1)])
            self.rejects(grant_terms, "outside its grant")

    def test_sharp_bytes_after_their_grant(self) -> None:
        late = burst(1025, 1)[:2] + [TilePiece(1045 * MS, 1, 1000, 1)]
        self.change(FIRST_BURST[3:], late)
        self.rejects(grant_terms, "outside its grant")

    def test_one_grant_for_two_viewers(self) -> None:
        self.join("bob", "bob", arrival(0, 1, 0) + FIRST_BURST)
        self.rejects(grant_terms, "given twice")

    def test_a_long_grant_on_an_old_bid(self) -> None:
        self.change([], [Granted(1021 * MS, 1, 5, 10**9 + 2011 * MS, 10**9 + 2062 * MS, 1)])
        self.rejects(grant_terms, "too long")
        self.rejects(grant_terms, "no fresh bid")

    def test_two_sites_at_once(self) -> None:
        self.join("twin", "ann", arrival(0, 2, 0) + burst(1002, 2))
        self.rejects(one_site, "ann: two sites at once")

    def test_two_sites_too_close_to_tell(self) -> None:
        self.join("twin", "ann", arrival(0, 2, 0) + burst(1046, 2))
        self.passes(one_site)
        self.join("twin", "ann", arrival(0, 2, 0) + burst(1045, 2))
        self.rejects(one_site, "perhaps")
        self.assertEqual(self.verdict(one_site).undecided, 1)

    def test_a_known_delay_settles_a_doubtful_pair_either_way_and_a_false_one_shows(self) -> None:
        def judged(delay_ms: int) -> Callable[[Case], Verdict]:
            delays = dict.fromkeys(["s1", "s2"], delay_ms * MS)
            return lambda case: one_site(replace(case, least_delays=delays))

        self.join("twin", "ann", arrival(0, 2, 0) + burst(1028, 2))
        self.rejects(one_site, "perhaps")
        self.passes(judged(9))
        self.rejects(judged(11), "fits no steady clock")
        self.join("twin", "ann", arrival(0, 2, 0) + burst(1022, 2))
        self.rejects(one_site, "perhaps")
        self.rejects(judged(9), "ann: two sites at once")

    def test_a_nearer_viewer_settles_a_doubtful_pair_either_way(self) -> None:
        self.join("bob", "bob", arrival(0, 1, 0) + burst(1030, 1, round_trip_ms=2))
        self.join("eve", "eve", arrival(0, 2, 0) + burst(1030, 2, round_trip_ms=2))
        self.join("twin", "ann", arrival(0, 2, 0) + burst(1028, 2))
        self.passes(one_site)
        self.join("twin", "ann", arrival(0, 2, 0) + burst(1022, 2))
        self.rejects(one_site, "ann: two sites at once")

    def test_a_quick_exchange_a_second_earlier_settles_a_slow_moment(self) -> None:
        self.join("twin", "ann", arrival(0, 3, 0) + burst(1040, 3, round_trip_ms=92))
        self.rejects(one_site, "perhaps")
        self.join("eve", "eve", arrival(0, 3, 0) + burst(100, 3, round_trip_ms=2))
        self.passes(one_site)

    def test_two_viewers_that_are_told_different_times(self) -> None:
        """Bob's beat fits his own bid, so only Ann's can contradict it."""
        for ahead_ms, steady in (20, True), (21, False):
            site_us = 10**9 + (1010 + ahead_ms) * MS
            beat = Beat(1020 * MS, 1, site_us, 1000, site_us, 1)
            self.join("bob", "bob", [*arrival(0, 1, 0), Asked(1000 * MS, 1, 1000, 1, 0), beat])
            self.assertEqual(self.verdict(one_site).held, steady)
        self.rejects(one_site, "ann: fits no steady clock")

    def test_a_site_clock_that_steps(self) -> None:
        stepped = 10**9 + 121_000 * MS
        self.change([], [Asked(1100 * MS, 1, 1100, 1, 2), Beat(1120 * MS, 1, stepped, 1100, 0, 1)])
        self.change([], [Beat(1140 * MS, 1, 10**9, 1100, 10**9 - 200 * MS, 1)])
        self.rejects(one_site, "fits no steady clock")

    def test_a_base_layer_a_millisecond_late(self) -> None:
        self.change(LAST_BASE, base(4000, 2, 2))
        self.passes(base_deadline)
        self.record = good_record()
        self.change(LAST_BASE, base(4001, 2, 2))
        self.rejects(base_deadline, "segment 2")

    def test_a_base_layer_that_never_comes(self) -> None:
        self.change(LAST_BASE, [])
        self.rejects(base_deadline, "segment 2")

    def test_a_pause_puts_the_deadline_off(self) -> None:
        pause: list[Event] = [Stopped(2500 * MS), Started(3000 * MS, 3000 * MS, 500)]
        self.change(LAST_BASE, pause + base(4500, 2, 2))
        self.passes(base_deadline)

    def test_a_seek_needs_its_segment_again(self) -> None:
        self.change([], [Started(3500 * MS, 5500 * MS, 0)])
        self.rejects(base_deadline, "segment 0")

    def test_resuming_after_more_than_three_seconds(self) -> None:
        self.change(LAST_BASE, base(4000, 2, 2))
        self.passes(resume)
        self.record = good_record()
        self.change(LAST_BASE, base(4001, 2, 2))
        self.rejects(resume, "waited ms: 3001")

    def test_a_welcome_without_media_is_no_resumption(self) -> None:
        self.change(LAST_BASE, [])
        self.rejects(resume, "waited ms: 5000")

    def test_a_viewer_whose_every_known_site_has_died(self) -> None:
        """The sites had to tell it of another."""
        self.change(LAST_BASE, [Ended(2600 * MS, 2, -1, True)])
        self.rejects(base_deadline, "segment 2")
        self.rejects(resume, "lost connection 2")

    def test_a_saved_chunk_on_one_store(self) -> None:
        self.record["traces1"] *= 2
        self.record["traces2"] = [Stored(0, SHOW, "bob", "key")]
        self.rejects(traces, "saved, yet on ['traces1']")

    def test_a_deleted_chunk_that_comes_back(self) -> None:
        self.change([], [Deleted(5000 * MS)])
        self.rejects(traces, "deleted, yet on")

    def delete_show(self, status: int = 0) -> None:
        """Ann's first chunk goes, and she saves another."""
        self.record["operator"].append(ShowDeleted(4000 * MS, 3500 * MS, SHOW, status, ""))
        self.change([], [Uploaded(4000 * MS, "later"), Receipt(4100 * MS, "later", 0)])
        for store in "traces1", "traces2":
            self.record[store] = [Stored(0, SHOW, "ann", "later")]

    def test_a_chunk_that_outlasts_its_shows_delete(self) -> None:
        self.delete_show()
        self.passes(show_deletes)
        self.record["traces3"] = [Stored(0, SHOW, "ann", "key")]
        self.rejects(show_deletes, "deleted, yet on ['traces3']")

    def test_a_shows_delete_that_takes_a_later_chunk(self) -> None:
        self.delete_show()
        self.passes(traces)
        del self.record["traces2"]
        self.rejects(traces, "saved, yet on ['traces1']")

    def test_a_shows_delete_that_fails_or_ends_all_saving(self) -> None:
        self.delete_show(status=3)
        self.rejects(show_deletes, "never succeeded")
        self.record["operator"].append(ShowDeleted(5000 * MS, 4500 * MS, SHOW, 0, ""))
        self.rejects(show_deletes, "no saves on both sides")

    def test_a_good_chunk_that_is_refused(self) -> None:
        self.change([SAVED], [SAVED._replace(outcome=1)])
        self.rejects(traces, "refused")

    def test_service_that_never_returns(self) -> None:
        self.change([SHARP, SAVED], [])
        self.rejects(recovery, "no sharp tile")
        self.rejects(recovery, "no upload saved")

    def go_blurred(self, for_ms: int, *meanwhile: Event) -> None:
        self.record = good_record()
        again = SHARP._replace(t=SHARP.t + for_ms * MS)
        self.change(self.record["ann"][-1:], [*meanwhile, again, Left(again.t + 1)])

    def test_sharp_tiles_that_stop_in_mid_run(self) -> None:
        self.go_blurred(8000)
        self.passes(sharpness)
        self.go_blurred(8001, Started(5000 * MS, 7000 * MS, 0))
        self.passes(recovery)
        self.rejects(sharpness, "for ms: 8001")

    def test_a_pause_or_a_lost_majority_excuses_only_its_own_time(self) -> None:
        pause: list[Event] = [Stopped(3000 * MS), Started(7020 * MS, 7020 * MS, 1000)]
        no_majority: list[Event] = [Beat(7020 * MS, 2, 0, 0, 0, 2)]
        for excuse in pause, no_majority:
            self.go_blurred(14_000, *excuse)
            self.passes(sharpness)
            self.go_blurred(14_001, *excuse)
            self.rejects(sharpness, "for ms: 8001")

    def test_a_viewing_record_that_is_missing_or_outlasts_a_delete(self) -> None:
        self.record["s1"] = [Listed(0, ["bob"])]
        self.rejects(viewings, "ann: no site lists")
        self.record["s2"] = [Listed(0, ["ann"])]
        self.passes(viewings)
        self.join("bob", "bob", [Deleted(1)])
        self.rejects(viewings, "bob: deleted, yet")

    def back_up(self, bobs_delete: Deleted = Deleted(2999 * MS)) -> None:
        """Ann and Bob save a chunk each before a backup at 3 s. Only Ann's comes back."""
        self.record = good_record()
        self.join("bob", "bob", [Uploaded(1100 * MS, "key"), SAVED, bobs_delete])
        self.record["operator"] = [
            BackedUp(3500 * MS, 3000 * MS, 0, ""),
            Restored(5000 * MS, False, 0, ""), Restored(9000 * MS, True, 0, ""),
        ]
        for store in "traces1", "traces2":
            self.record[store].append(Revived(0, SHOW, "ann", "key"))
        self.passes(backups)

    def test_a_backup_that_loses_a_chunk_or_invents_one(self) -> None:
        self.back_up()
        self.record["traces2"][-1] = Revived(0, SHOW, "ann", "other")
        self.rejects(backups, "backed up, yet on ['traces1']")
        self.rejects(backups, "restored, yet never sent")

    def test_a_restore_that_brings_back_a_deleted_viewer(self) -> None:
        for delete in Deleted(2999 * MS), Deleted(4000 * MS, by_command=True):
            self.back_up(delete)
            self.record["traces3"] = [Revived(0, SHOW, "bob", "key")]
            self.rejects(backups, "bob: deleted, yet back on ['traces3']")

    def test_empty_stores_cannot_know_a_later_delete_over_http(self) -> None:
        self.back_up()
        self.join("eve", "eve", [Uploaded(1100 * MS, "key"), SAVED, Deleted(3001 * MS)])
        self.record["traces3"] = [Revived(0, SHOW, "eve", "key")]
        self.passes(backups)

    def test_a_restore_that_brings_back_a_deleted_show(self) -> None:
        self.back_up()
        self.record["operator"].append(ShowDeleted(4500 * MS, 4000 * MS, SHOW, 0, ""))
        self.rejects(backups, "ann: deleted, yet back")

    def test_a_backup_or_a_restore_that_never_succeeds(self) -> None:
        self.back_up()
        self.record["operator"] = [BackedUp(3500 * MS, 3000 * MS, 3, ""), Restored(0, True, 3, "")]
        for because in "never succeeded", "to_empty_disks False", "to_empty_disks True":
            self.rejects(backups, because)

    def test_a_forged_ticket_that_gets_in(self) -> None:
        self.record["operator"] = [Probed(0, "a forged ticket", ["goodbye 1"], "welcome")]
        self.rejects(refusals, "forged")

    def test_an_export_that_lacks_a_chunk_or_invents_one(self) -> None:
        self.record["export"] = [Exported(0, SHOW, "ann", "other"), Exported(0, SHOW, "bob", "key")]
        for because in "saved, yet not exported", "never sent", "bob: exported, yet never seen":
            self.rejects(export, because)

    def test_an_export_of_a_deleted_viewer(self) -> None:
        self.change([], [Deleted(5000 * MS)])
        self.rejects(export, "deleted, yet exported")

    def test_a_command_that_fails(self) -> None:
        self.record["operator"] = [Operated(0, "a drain", "exited with 3")]
        self.rejects(operations, "a drain: exited with 3")

    def test_a_viewer_that_a_drain_leaves_behind(self) -> None:
        self.record["operator"] = [Drained(2021 * MS, "s1", since=500 * MS)]
        self.passes(operations)
        self.record["operator"] = [Drained(2020 * MS, "s1", since=500 * MS)]
        self.rejects(operations, "ann: still there")

    def test_a_drain_that_had_nobody_to_move(self) -> None:
        self.record["operator"].append(Drained(5000 * MS, "s1", since=2021 * MS))
        self.rejects(operations, "s1: no honest viewer")

    def revoke(self, *later: Event, status: int = 0, unconfirmed: tuple[str, ...] = ()) -> None:
        """Ann is revoked at 4 s, dials in vain, and gets a new ticket at 40 s."""
        self.record = good_record()
        command = Withdrawn(5000 * MS, 4000 * MS, status, list(unconfirmed), "")
        vain = Asked(39_000 * MS, 8, 0, 1, 0)
        anew = [Resold(40_000 * MS), *arrival(40_100, 9, 0), *base(41_000, 9, 0), Left(45_000 * MS)]
        self.change(self.record["ann"][-1:], [command, vain, *anew, *later])

    def test_a_revoked_viewer_that_plays_on(self) -> None:
        self.revoke(*burst(13_980, 2))
        self.passes(withdrawals)
        self.revoke(*burst(13_981, 2))
        self.rejects(withdrawals, "s2 served it")

    def test_a_site_that_forgets_a_revocation(self) -> None:
        self.revoke(*arrival(30_000, 3, 0), status=3, unconfirmed=("s2",))
        self.rejects(withdrawals, "s3 served it")

    def test_a_site_that_missed_a_revocation_and_never_hears(self) -> None:
        self.revoke(*burst(30_000, 2), status=3, unconfirmed=("s2",))
        self.passes(withdrawals)
        self.revoke(*burst(38_000, 2), status=3, unconfirmed=("s2",))
        self.rejects(withdrawals, "s2 served it")

    def test_a_revocation_that_fails_or_bars_a_later_ticket(self) -> None:
        self.revoke(status=2)
        self.rejects(withdrawals, "the command failed")
        self.change([e for e in self.record["ann"] if isinstance(e, Base)], [])
        self.rejects(withdrawals, "sold afterwards did not work")

    def test_a_revoked_viewer_that_stops_trying_proves_nothing(self) -> None:
        self.change([], [Withdrawn(5000 * MS, 4000 * MS, 0, [], "")])
        self.assertFalse(self.verdict(withdrawals).held)

    def test_a_control_passes_only_if_it_breaks_its_promise_and_no_other(self) -> None:
        self.enterContext(redirect_stdout(io.StringIO()))
        self.assertFalse(print_verdicts(self.case(), JUDGES, must_fail=["traces"]))
        del self.record["traces1"]
        self.assertTrue(print_verdicts(self.case(), JUDGES, must_fail=["traces"]))
        self.assertFalse(print_verdicts(self.case(), JUDGES))
        del self.record["export"]
        self.assertFalse(print_verdicts(self.case(), JUDGES, must_fail=["traces"]))
