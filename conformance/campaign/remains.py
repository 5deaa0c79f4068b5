"""Searches the stores' files for the hashes of uploaded chunks, as a disk's next owner could."""

import re
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from conformance.client.operator import Operator
from conformance.record import SECOND, Record, Searched, Uploaded, now

PATIENCE = 90 * SECOND  # a store rests for up to a minute between purges
PURGED = re.compile(rb"^lumen_traces_unpurged_deletes\S* 0(\.0)?$", re.MULTILINE)
KEY_BYTES = 32


@dataclass(frozen=True)
class DiskCopy:
    """A store's files at one time. Chunks expire, so the slow search must not read a live disk."""

    t: int
    purged: bool
    files: list[bytes]

    def search(self, record: Record) -> Searched:
        uploads = (e for events in record.values() for e in events if isinstance(e, Uploaded))
        keys, found = {bytes.fromhex(upload.key) for upload in uploads}, set[bytes]()
        for held in self.files:
            found |= keys.intersection(held[at:at + KEY_BYTES] for at in range(len(held)))
        return Searched(self.t, self.purged, sorted(key.hex() for key in found))


def copy(operator: Operator, disks: dict[str, Path]) -> dict[str, DiskCopy]:
    """Copies each store's disk as soon as that store says that it has purged."""
    with ThreadPoolExecutor() as pool:
        return dict(pool.map(lambda store: (store, _copy(operator, store, disks[store])), disks))


def _copy(operator: Operator, store: str, disk: Path) -> DiskCopy:
    since = now()
    while not (purged := bool(PURGED.search(operator.call(store, "/metrics")))):
        if now() - since > PATIENCE:
            break
        time.sleep(0.5)
    files = []
    for path in disk.rglob("*"):
        try:
            held = path.read_bytes()
        except (IsADirectoryError, FileNotFoundError):  # the store may have just removed it
            continue
        files.append(held[:len(held.rstrip(b"\0")) + KEY_BYTES])  # a key may end in zeros
    return DiskCopy(now(), purged, files)
