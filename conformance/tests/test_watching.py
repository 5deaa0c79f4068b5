"""The shop's judges of what viewers got pass one good record, and reject a spoiled one."""

import shutil
import struct
import subprocess
import tempfile
import unittest
from hashlib import sha256
from pathlib import Path

from conformance.judge.case import Case, Origin
from conformance.record import SECOND, Beat, Event, Granted, Joined, Left, Tile, Welcomed
from conformance.shop import events, films, judges, watching
from conformance.shop.events import COMMITTED, Change, GroupLost, LinkSet, Sale, Step

SHOWS = ["stage", "drums"]
SALE = Sale(0, SECOND, 1, "ann", "A-1", SHOWS, 0, 0, 0, [], "key")
REFUND = Change(10 * SECOND, 11 * SECOND, "refund", "A-1", "", COMMITTED, [], "")


def tile_line(camera: int, segment: int, of_camera: int, of_segment: int) -> str:
    return f"tile 0 {camera} {segment} 0 1 {sha256(bytes([of_camera, of_segment])).hexdigest()}"


def headset(*lines: str) -> dict[str, watching.Lines]:
    return {"ann": [line.split() for line in lines]}


def visit(name: str, *seen: Event) -> dict[str, list[Event]]:
    arrival: list[Event] = [Joined(0, 0.0, name, "stage", True), Welcomed(0, 1, "s1", 1, "stage")]
    return {name: [*arrival, *seen, Left(60 * SECOND)]}


def sharp(*seconds: int) -> list[Event]:
    return [Tile(second * SECOND, 1, second, 0, 1, "", True) for second in seconds]


def blurred(second: int) -> Event:
    return Beat(second * SECOND, 1, 0, 0, 0, watching.NO_MAJORITY)


class WatchingTest(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.origin = Origin(self.folder / "shows")
        for camera, show in enumerate(SHOWS):
            for segment in range(2):
                self.write(f"shows/{show}/{segment}/index", struct.pack(">I34x", 2) * 432)
                self.write(f"shows/{show}/{segment}/1.pack", bytes([camera, segment]) * 72)
            self.write(f"shows/{show}/manifest", struct.pack(">BI", 1, 2))

    def write(self, path: str, content: bytes) -> None:
        (self.folder / path).parent.mkdir(parents=True, exist_ok=True)
        (self.folder / path).write_bytes(content)

    def case(self, record: dict[str, list[Event]]) -> Case:
        return Case(record, self.origin, {"s1": 0})

    def test_a_display_is_its_cameras_in_order_and_never_stalls(self) -> None:
        good = [tile_line(1, 1, 1, 1), "frame 0 0 900000", "frame 1 1 1000000", "left 2 0 1 0"]
        self.assertTrue(watching.displays(headset(*good), [SALE], self.origin).held)
        for place, spoiled in (
            (0, tile_line(1, 1, 0, 1)), (0, tile_line(1, 1, 1, 0)),
            (2, "frame 1 1 899999"), (2, "frame 1 1 1900000"),
            (3, "left 2 1 1 0"), (3, "left 2 0 1 1"), (3, "stopped 2"),
        ):
            lines = headset(*good[:place], spoiled, *good[place + 1:])
            self.assertEqual(watching.displays(lines, [SALE], self.origin).violations, 1, spoiled)

    def test_a_player_may_show_any_camera_for_ten_seconds_after_a_refund(self) -> None:
        for at_s, violations in (21, 0), (22, 1):
            lines = headset("frame 0 0 0", f"frame {at_s * SECOND} 1 0")
            ledger: list[events.Event] = [SALE, REFUND]
            ledger += watching.uses_of_headsets(lines, ledger)
            self.assertEqual(judges.denials(ledger).violations, violations)

    def test_a_viewer_gets_nothing_on_an_open_connection_after_a_refund(self) -> None:
        for at_s, violations in (11, 0), (12, 1):
            ledger: list[events.Event] = [SALE, REFUND]
            ledger += watching.uses_of_crowd(self.case(visit("ann", *sharp(5, at_s))), ledger)
            self.assertEqual(judges.denials(ledger).violations, violations)

    @unittest.skipUnless(shutil.which("ffmpeg"), "needs ffmpeg")
    def test_a_stream_that_lacks_a_frame_of_its_gop_gives_wrong_pictures(self) -> None:
        command = (
            f"ffmpeg -v error -f lavfi -i testsrc=64x32 -frames {films.SECONDS * films.FRAME_RATE}"
            " -pix_fmt yuv420p -c:v libx264 -preset ultrafast -x264-params aud=1 -f h264 -"
        )
        delimiter = b"\0\0\0\1\x09"
        stream = subprocess.run(command.split(), capture_output=True, check=True).stdout
        frames = [delimiter + frame for frame in stream.split(delimiter)[1:]]
        for segment in range(films.SECONDS):
            own = frames[segment * films.FRAME_RATE:][:films.FRAME_RATE]
            pack = b"".join(struct.pack(">I", len(frame)) + frame for frame in own)
            self.write(f"shows/stage/{segment}/0.pack", pack)
        for given, held in ([0, 1, 2, 3], True), ([0, 1, 3], False), ([2, 3], False):
            self.write("headsets/ann.1.h264", b"".join(frames[number] for number in given))
            lines = headset(*(f"picture 0 0 1 {n * SECOND // films.FRAME_RATE}" for n in given))
            self.assertEqual(watching.pictures(lines, [SALE], self.folder).held, held, given)

    def test_a_grant_must_fit_the_link_of_its_time(self) -> None:
        edits: list[events.Event] = [LinkSet(0, 0, 2e6), LinkSet(10 * SECOND, 12 * SECOND, 1e6)]
        for at_s, size, held in (12, 47_000, True), (12, 47_100, False), (13, 23_600, False):
            t = at_s * SECOND
            case = self.case(visit("ann", Granted(t, 1, 1, t, t + 25_000, size)))
            self.assertEqual(watching.links(case, edits).held, held)

    def test_a_lost_group_blurs_some_viewers_and_only_its_own(self) -> None:
        losses: list[events.Event] = [
            GroupLost(0, 5 * SECOND, 1), GroupLost(10 * SECOND, 15 * SECOND, 2)
        ]
        ann = visit("ann", blurred(1), *sharp(12, 14))
        for seen, held in (
            ([*sharp(2, 4), blurred(11)], True), ([*sharp(2), blurred(11)], False),
            ([blurred(1), blurred(11)], False), (sharp(2, 4, 12, 14), False),
        ):
            case = self.case(ann | visit("bob", *seen))
            self.assertEqual(watching.groups(case, losses).held, held, seen)

    def test_one_failed_step_fails_the_story(self) -> None:
        step = Step(0, 0, "map apply exits with 0", True, "")
        self.assertTrue(judges.steps([step]).held)
        self.assertFalse(judges.steps([step, step._replace(held=False)]).held)
