"""The search of the stores' disks sees each as it was when its purge had ended."""

import tempfile
import threading
import unittest
from pathlib import Path
from unittest import mock

from conformance.campaign import remains
from conformance.record import Uploaded

KEY = b"k" * 30 + b"\0\0"


class RemainsTest(unittest.TestCase):
    def test_disks_are_copied_together_and_later_expiry_hides_nothing(self) -> None:
        together = threading.Barrier(2)

        def metrics(_store: str, _path: str) -> bytes:
            together.wait(30)
            return b"lumen_traces_unpurged_deletes 0.0"

        with tempfile.TemporaryDirectory() as one, tempfile.TemporaryDirectory() as other:
            Path(one, "table").write_bytes(b"before" + KEY + bytes(100))
            Path(other, "table").write_bytes(KEY[:-1])
            copies = remains.copy(mock.Mock(call=metrics), {"a": Path(one), "b": Path(other)})

        upload = mock.Mock(spec=Uploaded, key=KEY.hex())
        found = {store: disk.search({"ann": [upload]}).keys for store, disk in copies.items()}
        self.assertEqual(found, {"a": [KEY.hex()], "b": []})
