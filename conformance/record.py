"""The record: one JSON array a line, holding an event's kind, its player and its fields.

`t` is in microseconds on the client machine's monotonic clock. Fields that end in `_us` are on
a site's clock. `link` numbers a player's connections.
"""

import json
import time
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple, get_args

SECOND = 1_000_000
DAY = 86_400 * SECOND


def now() -> int:
    return time.monotonic_ns() // 1000


class Joined(NamedTuple):
    """A player's first event. Only an honest player is owed its deadlines."""

    t: int
    unix_s: float
    viewer: str
    show: str
    honest: bool


class Started(NamedTuple):
    """A start, a seek or the end of a pause: `position_ms` is due on screen at `due`."""

    t: int
    due: int
    position_ms: int


class Stopped(NamedTuple):
    t: int


class Left(NamedTuple):
    t: int


class Asked(NamedTuple):
    """A bid was about to be sent. The hello is number 0."""

    t: int
    link: int
    number: int
    epoch: int
    base_from: int


class Welcomed(NamedTuple):
    t: int
    link: int
    site: str
    incarnation: int
    manifest_digest: str


class Beat(NamedTuple):
    t: int
    link: int
    site_us: int
    echo: int
    echo_us: int
    standing: int


class Granted(NamedTuple):
    t: int
    link: int
    number: int
    from_us: int
    until_us: int
    size: int


class Head(NamedTuple):
    t: int
    link: int
    segment: int


class BasePiece(NamedTuple):
    t: int
    link: int
    size: int


class TilePiece(NamedTuple):
    t: int
    link: int
    grant: int
    size: int


class Base(NamedTuple):
    """A whole base layer. `digest` is of its bytes, and `proven` is the client's own check."""

    t: int
    link: int
    segment: int
    digest: str
    proven: bool


class Tile(NamedTuple):
    t: int
    link: int
    segment: int
    tile: int
    level: int
    digest: str
    proven: bool


class Garbled(NamedTuple):
    """The site sent something that the protocol does not allow."""

    t: int
    link: int
    cause: str


class Ended(NamedTuple):
    """`goodbye` is the site's reason, or -1. `lost` is set if the site closed or fell silent."""

    t: int
    link: int
    goodbye: int
    lost: bool


class Uploaded(NamedTuple):
    t: int
    key: str


class Receipt(NamedTuple):
    t: int
    key: str
    outcome: int


class Deleted(NamedTuple):
    """The operator's delete of this player's viewer succeeded, over HTTP or by the command."""

    t: int
    by_command: bool = False


class ShowDeleted(NamedTuple):
    """From `since`, the operator tried to delete everybody's traces of the show."""

    t: int
    since: int
    show: str
    status: int
    output: str


class BackedUp(NamedTuple):
    """From `since`, the operator tried to back the traces up."""

    t: int
    since: int
    status: int
    output: str


class Restored(NamedTuple):
    """The operator tried to restore that backup."""

    t: int
    to_empty_disks: bool
    status: int
    output: str


class Withdrawn(NamedTuple):
    """From `since`, the operator revoked this player's viewer or unpublished its show."""

    t: int
    since: int
    status: int
    unconfirmed: list[str]
    output: str


class Resold(NamedTuple):
    """From now on the player uses a ticket that was sold after its revocation."""

    t: int


class Steered(NamedTuple):
    """The site asked the player to move."""

    t: int
    link: int


class Stored(NamedTuple):
    """A chunk that was read back. The event's player is the store."""

    t: int
    show: str
    viewer: str
    key: str


class Revived(NamedTuple):
    """A chunk that was read back after the restore to empty disks."""

    t: int
    show: str
    viewer: str
    key: str


class Searched(NamedTuple):
    """The chunks whose hashes are in a store's files, and whether it said that it had purged."""

    t: int
    purged: bool
    keys: list[str]


class Listed(NamedTuple):
    """The viewers of whom a site has viewing records. The event's player is the site."""

    t: int
    viewers: list[str]


class Exported(NamedTuple):
    """A chunk whose samples are all in the operator's export."""

    t: int
    show: str
    viewer: str
    key: str


class Operated(NamedTuple):
    """Something that the operator relies on. `trouble` is empty if it worked."""

    t: int
    what: str
    trouble: str


class Drained(NamedTuple):
    """The site had been draining since `since`, and still was."""

    t: int
    site: str
    since: int


class Probed(NamedTuple):
    t: int
    what: str
    allowed: list[str]
    got: str


class Lagged(NamedTuple):
    """The client's own process ran late, which makes the cluster look slower than it was."""

    t: int
    late: int


Event = (
    Joined | Started | Stopped | Left | Asked | Welcomed | Beat | Granted | Head | BasePiece
    | TilePiece | Base | Tile | Garbled | Ended | Uploaded | Receipt | Deleted | Stored | Probed
    | Exported | Operated | Drained | Lagged | Withdrawn | Resold | Steered | ShowDeleted
    | BackedUp | Restored | Revived | Listed | Searched
)
Record = dict[str, list[Event]]


class Recorder:
    """Writes one file of a record. Only a file that was closed in good order can be judged."""

    def __init__(self, path: Path) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        self._file = path.open("x", encoding="ascii", buffering=1 << 16)

    def add(self, player: str, event: Event) -> None:
        self._file.write(json.dumps([type(event).__name__, player, *event]) + "\n")

    def close(self) -> None:
        self._file.write("end\n")
        self._file.close()


def read(folder: Path) -> Record:
    kinds = {kind.__name__: kind for kind in get_args(Event)}
    record: Record = defaultdict(list)
    for path in sorted(folder.glob("*.jsonl")):
        with path.open(encoding="ascii") as lines:
            for number, line in enumerate(lines, 1):
                if line == "end\n":
                    break
                try:
                    kind, player, *fields = json.loads(line)
                    record[player].append(kinds[kind](*fields))
                except (ValueError, KeyError, TypeError) as error:
                    raise ValueError(f"{path}:{number}: not an event: {error}") from error
            else:
                raise ValueError(f"{path}: cut short")
    if not record:
        raise ValueError(f"{folder}: holds no record")
    return record
