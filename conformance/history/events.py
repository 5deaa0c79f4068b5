"""A history: one JSON array a line. Times are microseconds on one monotonic clock."""

import json
import threading
from pathlib import Path
from typing import NamedTuple, TypeVar, get_args

ADMITTED, REFUSED, NO_VERDICT = "admitted", "refused", "no verdict"
NO_ANSWER = 0
FOUNDING = 1  # the version of the map that the registrars take from their file


class Sale(NamedTuple):
    """`ticket` numbers the attempt. `show` is the id that was sold, or else the error's text."""

    since: int
    until: int
    origin: str
    viewer: str
    title: str
    ticket: int
    status: int
    show: str


class Listing(NamedTuple):
    """`shows` holds the ids of each title. `source` is an origin, or the command."""

    since: int
    until: int
    source: str
    shows: dict[str, list[str]]


class Join(NamedTuple):
    """A ticket was shown to a site."""

    since: int
    until: int
    site: str
    ticket: int
    verdict: str
    said: str


class Command(NamedTuple):
    """A revoke, publish or unpublish, or a revocation that was proposed over HTTP.

    `title` is empty if a revocation is for every show. `show` is the id that a publish writes.
    """

    since: int
    until: int
    verb: str
    viewer: str
    title: str
    show: str
    status: int
    said: str


class Booking(NamedTuple):
    """A call about the showing `name`, whose verb is schedule, cancel, find or sell.

    `start_ms` is the start that was asked for or answered, or 0. `ticket` numbers the call.
    """

    since: int
    until: int
    origin: str
    verb: str
    name: str
    start_ms: int
    ticket: int
    status: int
    said: str


class MapApplied(NamedTuple):
    """`map apply` ran on a file that was to become this version. `mark` is in no other file."""

    since: int
    until: int
    version: int
    mark: int
    status: int
    said: str


class MapSeen(NamedTuple):
    """The map that a node ran on, and whether it had just said that it was ready."""

    since: int
    until: int
    node: str
    ready: bool
    version: int
    mark: int


class Outage(NamedTuple):
    """Throughout it, `members_down` members were out, and the nodes in `well` were unharmed."""

    since: int
    until: int
    what: str
    members_down: int
    well: list[str]


class Step(NamedTuple):
    """Something that the tester did or looked at, and whether it went as the manual says."""

    since: int
    until: int
    what: str
    held: bool
    said: str


Event = Sale | Listing | Join | Command | Booking | MapApplied | MapSeen | Outage | Step
Kind = TypeVar("Kind", bound=Event)


def only(kind: type[Kind], history: list[Event]) -> list[Kind]:
    return [event for event in history if isinstance(event, kind)]


class History:
    """Any thread may add to it. Only a file that was closed in good order can be judged."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("x", encoding="ascii", buffering=1)
        self._lock = threading.Lock()

    def add(self, event: Event) -> None:
        with self._lock:
            self._file.write(json.dumps([type(event).__name__, *event]) + "\n")

    def close(self) -> None:
        self._file.write("end\n")
        self._file.close()


def read(path: Path) -> list[Event]:
    kinds = {kind.__name__: kind for kind in get_args(Event)}
    lines = path.read_text(encoding="ascii").splitlines()
    if lines[-1:] != ["end"]:
        raise ValueError(f"{path}: cut short")
    return [kinds[kind](*fields) for kind, *fields in map(json.loads, lines[:-1])]
