"""Judges of what the viewers got. Their connections also count as uses of their tickets."""

import struct
import subprocess
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import replace
from functools import cache
from itertools import pairwise
from pathlib import Path

from conformance.client import wire
from conformance.judge import capacity
from conformance.judge.case import Case, Origin
from conformance.judge.verdict import Verdict
from conformance.record import (
    SECOND, Base, BasePiece, Beat, Ended, Granted, Tile, TilePiece, Welcomed,
)
from conformance.shop import films
from conformance.shop.events import REFUSED, SERVED, Event, GroupLost, LinkSet, Sale, Use, only

IN_FLIGHT = SECOND // 2
PLAYS_ON_FOR = 10 * SECOND
AHEAD_OF_CLOCK = 50_000
NO_MAJORITY = 2

Lines = list[list[str]]


def uses_of_crowd(case: Case, ledger: list[Event]) -> Iterator[Use]:
    sales = {sale.viewer: sale for sale in only(Sale, ledger)}
    for visit in case.visits:
        sale = sales[visit.joined.viewer]
        camera = sale.shows.index(visit.joined.show)
        sites = {event.link: event.site for event in visit.events if isinstance(event, Welcomed)}
        got: dict[tuple[int, str], list[Base | Tile]] = defaultdict(list)
        for event in visit.events:
            if isinstance(event, (Base, Tile)):
                got[event.link, type(event).__name__.lower()].append(event)
            elif isinstance(event, Ended) and event.goodbye in (wire.BAD_TICKET, wire.UNKNOWN_SHOW):
                yield Use(
                    event.t, event.t, sale.ticket, "latest", "watch", sites.get(event.link, ""),
                    camera, "NO", REFUSED, [], f"goodbye {event.goodbye}",
                )
        for (link, door), media in got.items():
            seconds = sorted(event.segment for event in media)
            yield Use(
                media[-1].t - IN_FLIGHT, media[-1].t, sale.ticket, "latest", door, sites[link],
                camera, "NO", SERVED, [seconds[0], seconds[-1]], "",
            )


def read_headsets(folder: Path) -> dict[str, Lines]:
    return {
        path.stem: [line.split() for line in path.read_text().splitlines()]
        for path in sorted(folder.glob("*.shown"))
    }


def uses_of_headsets(headsets: dict[str, Lines], ledger: list[Event]) -> Iterator[Use]:
    """A player may show its buffer for 10 s more."""
    sales = {sale.viewer: sale for sale in only(Sale, ledger)}
    for name, lines in headsets.items():
        ticket, frames = sales[name].ticket, _of("frame", lines)
        for camera in {int(frame[2]) for frame in frames}:
            own = [frame for frame in frames if int(frame[2]) == camera]
            t, seconds = int(own[-1][1]), [int(own[at][3]) // SECOND for at in (0, -1)]
            yield Use(
                t - PLAYS_ON_FOR, t, ticket, "latest", "display", "", camera, "NO", SERVED, seconds,
                "",
            )
        for stop in _of("stopped", lines):
            t, said = int(stop[1]), " ".join(stop[2:])
            yield Use(t, t, ticket, "latest", "display", "", 0, "NO", REFUSED, [], said)


def displays(headsets: dict[str, Lines], ledger: list[Event], origin: Origin) -> Verdict:
    """The product's player shows its camera's tiles of that second, in order, with no stall."""
    verdict, switches = Verdict(), []
    sales = {sale.viewer: sale for sale in only(Sale, ledger)}
    for name, lines in headsets.items():
        for tile in _of("tile", lines):
            camera, segment, position, level = map(int, tile[2:6])
            right = origin.tile(sales[name].shows[camera], segment, position, level)
            verdict.expect(tile[6] == right, name, "not the origin's:", tile)
        frames = [list(map(int, frame[1:4])) for frame in _of("frame", lines)]
        for before, after in pairwise(frames):
            in_order = before[2] <= after[2] < before[2] + SECOND
            verdict.expect(in_order, name, "out of order:", (before, after))
        for switch in _of("switch", lines):
            asked, wanted = map(int, switch[1:])
            done = next((t for t, camera, _ in frames if t >= asked and camera == wanted), None)
            switches += [done - asked] if done else []
        left = _of("left", lines)
        unharmed = bool(frames and left) and left[0][2] == left[0][4] == "0"
        verdict.expect(unharmed, name, "played nothing, stalled or rejected media:", left)
    verdict.summarise("switch", switches)
    return verdict


def pictures(headsets: dict[str, Lines], ledger: list[Event], folder: Path) -> Verdict:
    """The base layer that the player gives its decoder yields the show's own pictures."""
    verdict = Verdict()
    sales = {sale.viewer: sale for sale in only(Sale, ledger)}
    for name, lines in headsets.items():
        streams: dict[str, list[int]] = defaultdict(list)
        cameras: dict[str, int] = {}
        for line in _of("picture", lines):
            streams[line[3]].append(round(int(line[4]) * films.FRAME_RATE / SECOND))
            cameras[line[3]] = int(line[2])
        for stream, frames in streams.items():
            right = _show_pictures(folder / "shows" / sales[name].shows[cameras[stream]])
            decoded = _decode((folder / "headsets" / f"{name}.{stream}.h264").read_bytes())
            verdict.expect(len(decoded) == len(frames), name, "pictures are lost in stream", stream)
            for frame, picture in zip(frames, decoded):
                verdict.expect(picture == right[frame], name, "a wrong picture:", (stream, frame))
    return verdict


def links(case: Case, ledger: list[Event]) -> Verdict:
    """`link_capacity` for each span between edits of the link. During one, the greater counts."""
    verdict, edits = Verdict(), only(LinkSet, ledger)
    for edit, after in zip(edits, [*edits[1:], LinkSet(1 << 62, 1 << 62, 0)]):
        spans = [(edit.until, after.since, edit.rate)]
        spans += [(after.since, after.until, max(edit.rate, after.rate))] * bool(after.rate)
        for since, until, rate in spans:
            record = {
                name: [
                    event for event in events if since + IN_FLIGHT <= event.t < until + IN_FLIGHT
                    or not isinstance(event, (Granted, BasePiece, TilePiece))
                ] for name, events in case.record.items()
            }
            part = capacity.link_capacity(
                replace(case, record=record, link_rates=dict.fromkeys(case.link_rates, rate))
            )
            verdict.checked += part.checked
            verdict.violations += part.violations
            verdict.undecided += part.undecided
            verdict.examples += part.examples
            peak = part.figures.get("peak_grants_share", 0)
            verdict.figures[f"peak{len(verdict.figures)}"] = peak
    return verdict


def groups(case: Case, ledger: list[Event]) -> Verdict:
    """A lost group blurs some viewers, the same each time, and no viewer is blurred by both."""
    verdict = Verdict()
    blurred: dict[int, set[str]] = {}
    for lost in only(GroupLost, ledger):
        hit = set()
        for visit in case.honest_visits:
            during = [event for event in visit.events if lost.since <= event.t <= lost.until]
            if any(isinstance(event, Beat) and event.standing == NO_MAJORITY for event in during):
                hit.add(visit.name)
            else:
                times = [lost.since, *(e.t for e in during if isinstance(e, Tile)), lost.until]
                gap = max(after - before for before, after in pairwise(times))
                verdict.expect(gap < 3 * SECOND, visit.name, "no sharp tile during", lost)
        verdict.expect(bool(hit) and blurred.setdefault(lost.group, hit) == hit, "all", "hit", hit)
        verdict.figures[f"group{lost.group}"] = len(hit)
    for one, other in pairwise(blurred.values()):
        verdict.expect(not one & other, "all", "blurred by either group:", one & other)
    return verdict


def _of(kind: str, lines: Lines) -> Lines:
    return [line for line in lines if line[0] == kind]


@cache
def _show_pictures(show: Path) -> list[str]:
    stream = bytearray()
    for segment in range(films.SECONDS):
        pack, at = (show / str(segment) / "0.pack").read_bytes(), 0
        for _ in range(films.FRAME_RATE):
            (size,) = struct.unpack_from(">I", pack, at)
            stream += pack[at + 4:at + 4 + size]
            at += 4 + size
    return _decode(bytes(stream))


def _decode(stream: bytes) -> list[str]:
    command = "ffmpeg -v error -f h264 -i - -fps_mode passthrough -f framemd5 -"
    lines = subprocess.run(command.split(), input=stream, capture_output=True).stdout.splitlines()
    return [line.split()[-1].decode() for line in lines if not line.startswith(b"#")]
