"""A machine: a network namespace, a disk, clocks, and the processes that run on them."""

import os
import signal
import struct
import subprocess
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import IO

from conformance.machines.disk import Disk
from conformance.machines.isolation import tool
from conformance.machines.network import Network, within


class Machine:
    def __init__(self, name: str, network: Network, scratch: Path, clock_rate: float = 1) -> None:
        self.name = name
        self.disk = Disk(scratch / name)
        self._network = network
        self._firmware = scratch / "firmware.so"
        self._settings = scratch / f"{name}.settings"
        self._namespace = 0
        if not self._firmware.exists():
            source = Path(__file__).with_name("firmware.c")
            tool("gcc", "-O2", "-Wall", "-Werror", "-shared", "-fPIC", "-o", self._firmware, source)
        self._settings.write_bytes(struct.pack("dqq", clock_rate, 0, 0))

    def boot(self) -> None:
        self.disk.mount()
        self._network.plug(self.name)
        self._namespace = os.stat(f"/run/netns/{self.name}").st_ino

    def run(self, command: Sequence[str], output: IO[bytes] | int) -> subprocess.Popen[bytes]:
        firmware = ["env", f"LD_PRELOAD={self._firmware}", f"FIRMWARE_SETTINGS={self._settings}"]
        return subprocess.Popen(
            [*within(self.name), *firmware, *command],
            stdin=subprocess.DEVNULL, stdout=output, stderr=output,
        )

    def processes(self) -> list[int]:
        found = []
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with suppress(OSError):
                if os.stat(f"/proc/{pid}/ns/net").st_ino == self._namespace:
                    found.append(int(pid))
        return found

    def signal(self, number: signal.Signals) -> list[int]:
        pids = self.processes()
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(pid, number)
        return pids

    def kill(self) -> None:
        for pid in self.signal(signal.SIGKILL):  # parents first: their orphans become ours
            with suppress(ChildProcessError):
                os.waitpid(pid, 0)

    def halt(self) -> None:
        """Unplugs it first, so that no reset or close tells its peers."""
        self._network.unplug(self.name)
        self.kill()
        self._namespace = 0
        self.disk.unmount()

    def step_wall_clock(self, seconds: int) -> None:
        self._set(8, seconds)

    def ignore_fsync(self, ignore: bool) -> None:
        self._set(16, ignore)

    def _set(self, offset: int, value: int) -> None:
        with self._settings.open("r+b", buffering=0) as file:
            os.pwrite(file.fileno(), struct.pack("q", value), offset)
