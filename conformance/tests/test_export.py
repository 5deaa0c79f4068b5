"""An exported chunk counts only if its samples are all there."""

import tempfile
import unittest
from hashlib import sha256
from pathlib import Path

from conformance.client import export, wire

CHUNKS = [wire.chunk(255, 0, [(0, 1.5), (50, -2.25)]), wire.chunk(255, 1, [(100, 3)])]
KEYS = [sha256(chunk).hexdigest() for chunk in CHUNKS]


class ExportTest(unittest.TestCase):
    def keys(self, *samples: str) -> list[str]:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        listing = [f"show,ann,ff,{number},{key},ann.csv" for number, key in enumerate(KEYS)]
        (folder / "chunks.csv").write_text(
            "\n".join(["show,viewer,viewing,number,sha256,file", *listing])
        )
        (folder / "ann.csv").write_text("\n".join(["t_ms,yaw_deg,pitch_deg", *samples]))
        return [chunk.key for chunk in export.read(folder)]

    def test_whole_missing_and_altered_samples(self) -> None:
        self.assertEqual(self.keys("0,1.50,0", "50,-2.25,0", "100,3,0"), KEYS)
        self.assertEqual(self.keys("0,1.50,0", "50,-2.25,0"), KEYS[:1])
        self.assertEqual(self.keys("0,1.50,0", "50,-2.25,0", "100,3.01,0"), KEYS[:1])
