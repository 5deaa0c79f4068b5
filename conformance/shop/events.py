"""What the shop, the operator and ticket holders sent and got back. Times are as in `record`."""

import json
import threading
from pathlib import Path
from typing import NamedTuple, TypeVar, get_args

SERVED, REFUSED, NO_VERDICT = "served", "refused", "no verdict"
COMMITTED, UNKNOWN = "committed", "unknown"


class Sale(NamedTuple):
    """`shows` has an id for each camera. `until_s` and `ends` are 0 if it has no such limit."""

    since: int
    until: int
    ticket: int
    viewer: str
    order: str
    shows: list[str]
    from_s: int
    until_s: int
    ends: int
    countries: list[str]
    key: str


class Change(NamedTuple):
    """`verb` is revoke, refund, retire, delete, publish or unpublish.

    `target` is the viewer, the order or the key. The nodes in `unconfirmed` may not know of it.
    """

    since: int
    until: int
    verb: str
    target: str
    show: str
    outcome: str
    unconfirmed: list[str]
    said: str


class Use(NamedTuple):
    """A ticket, or a pass of it, was shown at one of a node's doors. `seconds` came back."""

    since: int
    until: int
    ticket: int
    form: str
    door: str
    node: str
    camera: int
    country: str
    verdict: str
    seconds: list[int]
    said: str


class Lapse(NamedTuple):
    """Only skipped nodes held the changes after `backup`, which were therefore not owed."""

    since: int
    until: int
    backup: int


class Report(NamedTuple):
    """The viewers that a list of viewings, an export or a backup named."""

    since: int
    until: int
    source: str
    viewers: list[str]


class GroupLost(NamedTuple):
    """A group of registrars was out, and no other node."""

    since: int
    until: int
    group: int


class LinkSet(NamedTuple):
    """From `until` on, the site's link was this many bytes a second."""

    since: int
    until: int
    rate: float


class Step(NamedTuple):
    """Something that the tester did or looked at, and whether it went as the manual says."""

    since: int
    until: int
    what: str
    held: bool
    said: str


Event = Sale | Change | Use | Lapse | Report | GroupLost | LinkSet | Step
Kind = TypeVar("Kind", bound=Event)


def only(kind: type[Kind], history: list[Event]) -> list[Kind]:
    return [event for event in history if isinstance(event, kind)]


class Ledger:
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
