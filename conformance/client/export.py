"""Reads what `lumen traces export` wrote."""

import csv
import struct
from collections import defaultdict
from collections.abc import Iterator
from hashlib import sha256
from pathlib import Path
from urllib.parse import unquote

from conformance.client import wire
from conformance.record import Exported, now


def read(folder: Path) -> Iterator[Exported]:
    """The listed chunks whose samples are in their file, in order and to the last digit."""
    files: dict[str, list[dict[str, str]]] = defaultdict(list)
    for entry in _rows(folder / "chunks.csv"):
        files[entry["file"]].append(entry)
    for name, entries in files.items():
        samples = iter(_rows(folder / name))
        for entry in sorted(entries, key=lambda entry: int(entry["number"])):
            digest = sha256(wire.chunk(int(entry["viewing"], 16), int(entry["number"]), []))
            for sample in samples:
                angles = (round(float(sample[angle]) * 100) for angle in ("yaw_deg", "pitch_deg"))
                digest.update(struct.pack(">Ihh", int(sample["t_ms"]), *angles))
                if digest.hexdigest() == entry["sha256"]:
                    yield Exported(now(), entry["show"], unquote(entry["viewer"]), entry["sha256"])
                    break


def _rows(path: Path) -> list[dict[str, str]]:
    with path.open(encoding="utf-8", newline="") as file:
        return list(csv.DictReader(file))
