"""Hands each packet that is routed to a TUN device back to it, a fixed time later.

It stands in for netem, which not every kernel has. Arguments: the device, and milliseconds.
"""

import fcntl
import os
import struct
import sys
import time
from collections import deque
from contextlib import suppress

TUNSETIFF, TUNSETOFFLOAD = 0x400454CA, 0x400454D0
TUN_WITH_VNET_HEADER = 0x0001 | 0x1000 | 0x4000
CHECKSUM_AND_SEGMENTATION = 1 | 2  # so that a burst of 64 KiB passes as one packet
STEP_S = 0.001


def carry(device: str, delay_s: float) -> None:
    tun = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH22x", device.encode(), TUN_WITH_VNET_HEADER))
    fcntl.ioctl(tun, TUNSETOFFLOAD, CHECKSUM_AND_SEGMENTATION)
    os.nice(-10)  # a real network does not slow down when its machines are busy
    print("ready", flush=True)
    held: deque[tuple[float, bytes]] = deque()
    while True:
        with suppress(BlockingIOError):
            while True:
                packet = os.read(tun, 1 << 17)
                held.append((time.monotonic() + delay_s, packet))
        while held and held[0][0] <= time.monotonic():
            os.write(tun, held.popleft()[1])
        time.sleep(STEP_S)


if __name__ == "__main__":
    carry(sys.argv[1], float(sys.argv[2]) / 1000)
