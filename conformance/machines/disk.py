"""A machine's disk: ext4 on a loop device."""

import fcntl
import os
import random
import struct
from pathlib import Path

from conformance.machines.isolation import tool

SIZE = 4 << 30
EXT4_IOC_SHUTDOWN = 0x8004587D
NO_LOG_FLUSH = 2


class Disk:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self._image = folder.with_suffix(".image")
        self._copy = folder.with_suffix(".copy")
        folder.mkdir()
        self.erase()

    def mount(self) -> None:
        tool("mount", "-o", "loop", self._image, self.folder)

    def unmount(self) -> None:
        tool("umount", self.folder)

    def lose_power(self) -> None:
        """From now on nothing reaches the image: neither dirty pages nor the open journal."""
        if not self.folder.is_mount():  # or the file system around it would be shut down
            raise OSError(f"{self.folder} is not mounted")
        root = os.open(self.folder, os.O_RDONLY)
        try:
            fcntl.ioctl(root, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        finally:
            os.close(root)

    def erase(self) -> None:
        with self._image.open("wb") as image:
            image.truncate(SIZE)
        tool("mkfs.ext4", "-q", "-m", "0", self._image)

    def keep_first_copy(self) -> None:
        if not self._copy.exists():
            tool("cp", "--sparse=always", self._image, self._copy)

    def restore_copy(self) -> None:
        tool("cp", "--sparse=always", self._copy, self._image)

    def rot(self) -> int:
        """Flips a bit in each 16 KiB of every file over that size. Returns how many."""
        chance, flips = random.Random(0), 0
        for path in sorted(path for path in self.folder.rglob("*") if path.is_file()):
            with path.open("r+b", buffering=0) as file:
                for start in range(0, path.stat().st_size - 16384, 16384):
                    at = start + chance.randrange(16384)
                    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1]), at)
                    flips += 1
        return flips

    def fill(self) -> Path:
        """Returns the file that takes up the space."""
        filler = self.folder / "filler"
        with filler.open("wb") as file:
            try:
                os.posix_fallocate(file.fileno(), 0, SIZE)
            except OSError:
                if os.statvfs(self.folder).f_bavail > 256:
                    raise
        return filler
