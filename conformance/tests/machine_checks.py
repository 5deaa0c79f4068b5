"""Shows that the machines' faults are real. test_machines.py runs this in its own namespaces."""

import socket
import subprocess
import sys
import time
import unittest
from pathlib import Path

from conformance.machines import isolation
from conformance.machines.machine import Machine
from conformance.machines.network import VIEWERS, Network

WRITE = """
import os, sys
with open(sys.argv[1], "wb", buffering=0) as file:
    file.write(b"synced")
    os.fsync(file.fileno())
    file.write(b" and not")
"""
ECHO = """
import socket
server = socket.create_server(("", 7))
print("ready", flush=True)
connection = server.accept()[0]
while data := connection.recv(9):
    print(data.decode(), flush=True)
    connection.send(data)
"""


class MachineChecks(unittest.TestCase):
    scratch: Path
    network: Network
    machine: Machine

    @classmethod
    def setUpClass(cls) -> None:
        cls.network = Network({"home": [VIEWERS], "far": ["node"]}, {("home", "far"): 80})
        cls.machine = Machine("node", cls.network, cls.scratch, clock_rate=0.5)

    def setUp(self) -> None:
        self.machine.disk.erase()
        self.machine.boot()
        self.addCleanup(self.machine.halt)
        self.file = self.machine.disk.folder / "file"

    def python(self, program: str, *arguments: str) -> subprocess.Popen[bytes]:
        return self.machine.run([sys.executable, "-c", program, *arguments], subprocess.PIPE)

    def reboot(self, lose_power: bool) -> bytes:
        """What is left of the file."""
        if lose_power:
            self.machine.disk.lose_power()
        self.machine.halt()
        self.machine.boot()
        return self.file.read_bytes() if self.file.exists() else b""

    def connect(self) -> tuple[subprocess.Popen[bytes], socket.socket]:
        server = self.python(ECHO)
        self.assertEqual(self.line(server), b"ready")
        client = socket.create_connection((self.network.address("node"), 7), timeout=5)
        return server, self.enterContext(client)

    def line(self, process: subprocess.Popen[bytes]) -> bytes:
        assert process.stdout
        return process.stdout.readline().strip()

    def silent(self, client: socket.socket) -> None:
        client.settimeout(0.4)
        self.assertRaises(TimeoutError, client.recv, 9)
        client.settimeout(5)

    def test_a_power_cut_loses_just_what_was_not_synced(self) -> None:
        self.python(WRITE, str(self.file)).wait()
        self.assertEqual(self.reboot(lose_power=True), b"synced")

    def test_a_crash_loses_nothing(self) -> None:
        self.python(WRITE, str(self.file)).wait()
        self.assertEqual(self.reboot(lose_power=False), b"synced and not")

    def test_an_ignored_fsync_saves_nothing(self) -> None:
        self.machine.ignore_fsync(True)
        self.python(WRITE, str(self.file)).wait()
        self.machine.ignore_fsync(False)
        self.assertEqual(self.reboot(lose_power=True), b"")

    def test_an_old_disk_is_the_first_copy(self) -> None:
        for text in b"old", b"new":
            self.file.write_bytes(text)
            self.machine.halt()
            self.machine.disk.keep_first_copy()
            self.machine.disk.restore_copy()
            self.machine.boot()
        self.assertEqual(self.file.read_bytes(), b"old")

    def test_its_clocks_are_its_own(self) -> None:
        self.machine.step_wall_clock(-120)
        before = time.monotonic(), time.time()
        reader = self.python("import time; print(time.monotonic(), time.time())")
        monotonic, wall = map(float, self.line(reader).split())
        self.machine.step_wall_clock(0)
        self.assertTrue(before[0] <= monotonic / 0.5 <= time.monotonic())
        self.assertTrue(before[1] <= wall + 120 <= time.time())

    def test_a_round_trip_is_delayed(self) -> None:
        _, client = self.connect()
        sent_at = time.monotonic()
        client.send(b"ping")
        self.assertEqual(client.recv(9), b"ping")
        self.assertGreaterEqual(time.monotonic() - sent_at, 0.08)

    def test_a_muted_machine_still_hears_and_the_cut_heals(self) -> None:
        server, client = self.connect()
        with self.network.cut(["node"], [VIEWERS], one_way=True):
            client.send(b"ping")
            self.assertEqual(self.line(server), b"ping")
            self.silent(client)
        self.assertEqual(client.recv(9), b"ping")

    def test_a_halt_is_silent_and_the_next_boot_resets(self) -> None:
        _, client = self.connect()
        self.machine.halt()
        client.send(b"ping")
        self.silent(client)
        self.machine.boot()
        self.assertRaises(ConnectionResetError, client.recv, 9)


if __name__ == "__main__":
    MachineChecks.scratch = isolation.enter(longest_s=50)
    unittest.main(warnings="ignore")  # their processes are ended by the machine, not by Popen
