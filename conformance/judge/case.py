"""All that a judge may look at: the record, the cluster file's figures and the origin's files."""

import gc
import struct
from dataclasses import dataclass, field
from functools import cached_property
from hashlib import sha256
from pathlib import Path

from conformance import cluster, record
from conformance.record import DAY, Event, Joined, Left, Record


class Origin:
    """Hashes the packs themselves. An index is trusted only for where each tile lies."""

    def __init__(self, shows: Path) -> None:
        self._shows = shows
        self._digests: dict[tuple[str, int, int], list[str]] = {}

    def segments(self, show: str) -> int:
        return int.from_bytes((self._shows / show / "manifest").read_bytes()[1:5], "big")

    def base(self, show: str, segment: int) -> str:
        return self._level(show, segment, 0)[-1]

    def tile(self, show: str, segment: int, tile: int, level: int) -> str:
        return self._level(show, segment, level)[tile]

    def _level(self, show: str, segment: int, level: int) -> list[str]:
        """The digests of the 72 tiles, and then of the whole pack."""
        if (show, segment, level) not in self._digests:
            if segment >= self.segments(show):
                return ["no such segment"] * 73
            folder = self._shows / show / str(segment)
            index = list(struct.iter_unpack(">I34x", (folder / "index").read_bytes()))
            pack = (folder / f"{level}.pack").read_bytes()
            digests, at = [], 0
            for (size,) in index[72 * level:72 * (level + 1)]:
                digests.append(sha256(pack[at:at + size]).hexdigest())
                at += size
            self._digests[show, segment, level] = digests + [sha256(pack).hexdigest()]
        return self._digests[show, segment, level]


@dataclass(frozen=True)
class Visit:
    """One player's events, from joining to leaving."""

    name: str
    joined: Joined
    left: Left
    events: list[Event]


@dataclass(frozen=True)
class Case:
    """`link_rates` gives each site's rate on the wire, in bytes a second after the byte scale.

    `shared_links` gives the machines of each site that has several. Each has its site's rate too.
    `least_delays` gives the time that any packet takes to or from a site, where that is known.
    """

    record: Record
    origin: Origin
    link_rates: dict[str, float]
    keep_traces: int | None = None
    shared_links: dict[str, list[str]] = field(default_factory=dict)
    least_delays: dict[str, int] = field(default_factory=dict)

    @cached_property
    def visits(self) -> list[Visit]:
        visits = []
        for name, events in self.record.items():
            first, last = events[0], events[-1]
            if isinstance(first, Joined):
                if not isinstance(last, Left):
                    raise ValueError(f"the record of {name} has no end")
                visits.append(Visit(name, first, last, events))
        return visits

    @property
    def honest_visits(self) -> list[Visit]:
        return [visit for visit in self.visits if visit.joined.honest]


def read(cluster_file: Path, folder: Path, shows: Path) -> Case:
    gc.disable()  # millions of events, and no cycles
    target = cluster.read(cluster_file)
    scale = 125_000 * target.byte_scale
    rates = {name: site.link_mbps * scale for name, site in target.sites.items()}
    shared = {site: machines for site, machines in target.machines.items() if len(machines) > 1}
    rates |= {site: rates[machines[0]] for site, machines in shared.items()}
    keep = round(target.keep_traces_days * DAY) if target.keep_traces_days else None
    return Case(record.read(folder), Origin(shows), rates, keep, shared)
