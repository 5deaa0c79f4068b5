"""A history: one JSON array a line. Times are microseconds on one monotonic clock."""

import json
import threading
from pathlib import Path
from typing import NamedTuple, TypeVar, get_args

ADMITTED, REFUSED, NO_VERDICT = "admitted", "refused", "no verdict"
NO_ANSWER = 0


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


class Showing(NamedTuple):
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


Event = Sale | Listing | Showing | Command | Outage | Step
Kind = TypeVar("Kind", Sale, Listing, Showing, Command, Outage, Step)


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
