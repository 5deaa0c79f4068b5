"""Runs a module in process, mount and network namespaces of its own.

When the module ends, however that happens, the kernel ends its processes and drops its mounts,
and with them its networks, loop devices and disk images. So there is nothing to clean up.
"""

import os
import select
import shutil
import subprocess
import sys
import threading
from collections.abc import Sequence
from pathlib import Path

TOOLS = ["unshare", "nsenter", "mount", "ip", "nft", "mkfs.ext4", "gcc"]
DEVICES = ["/dev/loop-control", "/dev/net/tun"]
UNSHARE = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc", "--net"]
RUN_FAILED = 3


def obstacle() -> str | None:
    """Why this machine cannot do it, if it cannot."""
    missing = [tool for tool in TOOLS if not shutil.which(tool)]
    missing += [device for device in DEVICES if not os.path.exists(device)]
    if os.geteuid():
        return "it needs root"
    if missing:
        return "it needs " + ", ".join(missing)
    return subprocess.run([*UNSHARE, "true"], capture_output=True, text=True).stderr or None


def start(module: str, *arguments: str, under: Sequence[str] = ()) -> subprocess.Popen[bytes]:
    """The module must call `enter`. It ends when its standard input is closed."""
    command = [*under, *UNSHARE, sys.executable, "-m", module, *arguments]
    return subprocess.Popen(command, stdin=subprocess.PIPE, cwd=Path(__file__).parents[2])


def enter(longest_s: float) -> Path:
    """Returns a scratch folder in memory."""
    if os.getpid() != 1:
        raise OSError("this runs only in namespaces of its own")

    def stop_when_abandoned_or_late() -> None:
        if not select.select([0], [], [], longest_s)[0]:
            print(f"conformance: gave up after {longest_s:.0f} s", file=sys.stderr, flush=True)
        os._exit(RUN_FAILED)

    threading.Thread(target=stop_when_abandoned_or_late, daemon=True).start()
    tool("mount", "-t", "tmpfs", "scratch", "/run")  # also keeps the names of networks private
    return Path("/run")


def tool(*command: str | Path, feed: str = "") -> str:
    done = subprocess.run(command, input=feed, capture_output=True, text=True)
    if done.returncode:
        words = " ".join(map(str, command))
        raise OSError(f"{words} exited with {done.returncode}: {done.stderr.strip()}")
    return done.stdout
