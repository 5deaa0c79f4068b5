"""Searches the stores' files for the hashes of uploaded chunks, as a disk's next owner could."""

import re
import time
from pathlib import Path

from conformance.client.operator import Operator
from conformance.record import SECOND, Record, Searched, Uploaded, now

PATIENCE = 90 * SECOND  # a store rests for up to a minute between purges
PURGED = re.compile(rb"^lumen_traces_unpurged_deletes\S* 0(\.0)?$", re.MULTILINE)


def search(operator: Operator, store: str, disk: Path, record: Record) -> Searched:
    since = now()
    while not (purged := bool(PURGED.search(operator.call(store, "/metrics")))):
        if now() - since > PATIENCE:
            break
        time.sleep(0.5)
    uploads = (e for events in record.values() for e in events if isinstance(e, Uploaded))
    keys, found = {bytes.fromhex(upload.key) for upload in uploads}, set[bytes]()
    for path in disk.rglob("*"):
        try:
            held = path.read_bytes()
        except (IsADirectoryError, FileNotFoundError):  # the store may have just removed it
            continue
        found |= keys.intersection(held[at:at + 32] for at in range(len(held.rstrip(b"\0"))))
    return Searched(now(), purged, sorted(key.hex() for key in found))
