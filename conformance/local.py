"""A real cluster on loopback, with kills and pauses under a small audience."""

import multiprocessing
import random
import shutil
import signal
import socket
import subprocess
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from conformance import cluster
from conformance.client.audience import Audience
from conformance.client.operator import Operator
from conformance.client.probes import Probes
from conformance.record import Recorder

SITES = ["s1", "s2"]
TITLE = "encore"
VIEWERS = 17
SECONDS = 26
LINK_MBPS = 70  # room for 14 viewers, so that one site alone is over-full
BYTE_SCALE = 0.1
# Below those that Linux gives to outgoing connections, which would take a stopped node's.
PORTS = range(10_000, 20_000)


class LocalCluster:
    """`lumen` is the command that runs the product. It must become the JVM, not start one."""

    def __init__(self, lumen: list[str], folder: Path) -> None:
        self.file = folder / "cluster.yaml"
        self._lumen = lumen
        self._folder = folder
        self._nodes: dict[str, subprocess.Popen[bytes]] = {}

    def prepare(self, video: Path | None) -> None:
        self._run("init", str(self._folder))
        with ExitStack() as reserved:

            ports = iter(random.sample(PORTS, len(PORTS)))

            def free_address(_node: str) -> str:
                for port in ports:
                    with suppress(OSError):
                        reserved.enter_context(socket.create_server(("127.0.0.1", port)))
                        return f"127.0.0.1:{port}"
                raise OSError(f"no port is free in {PORTS}")

            scale, source = (1.0, [f"--video={video}"]) if video else (BYTE_SCALE, [])
            self.file.write_text(cluster.describe(SITES, free_address, LINK_MBPS, scale))
            self._run("publish", str(self.file), TITLE, "--seconds", "60", *source)

    def start(self, *nodes: str) -> None:
        for node in nodes:
            role = "edge" if node in SITES else node.rstrip("123")
            command = ["setpriv", "--pdeathsig", "KILL", *self._lumen, role, str(self.file), node]
            with (self._folder / f"{node}.log").open("ab") as log:
                self._nodes[node] = subprocess.Popen(command, stdout=log, stderr=log)

    def signal(self, number: signal.Signals, *nodes: str) -> None:
        for node in nodes:
            self._nodes[node].send_signal(number)

    def kill(self, *nodes: str) -> None:
        self.signal(signal.SIGKILL, *nodes)
        for node in nodes:
            self._nodes.pop(node).wait()

    def stop(self) -> None:
        self.kill(*self._nodes)

    def _run(self, *arguments: str) -> None:
        done = subprocess.run([*self._lumen, *arguments], capture_output=True, text=True)
        if done.returncode:
            raise OSError(f"lumen {arguments[0]} failed: {done.stdout}{done.stderr}")


def run(lumen: list[str], folder: Path, video: Path | None = None) -> None:
    """Leaves the cluster file, `shows` and `record` in the folder."""
    nodes = LocalCluster(lumen, folder)
    nodes.prepare(video)
    operator = Operator(cluster.read(nodes.file))
    recorder = Recorder(folder / "record/operator.jsonl")
    audience = Audience(operator.cluster, folder / "record", TITLE, VIEWERS, SECONDS)
    viewers = multiprocessing.get_context("spawn").Process(
        target=audience.play_part, args=(0,), daemon=True
    )
    try:
        nodes.start(*operator.cluster.addresses)
        operator.await_ready(list(operator.cluster.addresses))
        Probes(operator, recorder, TITLE, "probe").run()
        viewers.start()
        _apply_faults(nodes, folder)
        viewers.join()
        operator.read_back(recorder)
        recorder.close()
    finally:
        nodes.stop()


def _apply_faults(nodes: LocalCluster, folder: Path) -> None:
    time.sleep(6)
    nodes.signal(signal.SIGSTOP, "s2", "registrar2", "traces2")
    time.sleep(2)
    nodes.signal(signal.SIGCONT, "s2", "registrar2", "traces2")
    time.sleep(2)
    nodes.signal(signal.SIGSTOP, "s1")  # frozen first, so that no reset tells its viewers
    nodes.kill("origin1", "registrar1", "traces1")
    shutil.rmtree(folder / "data/traces1")
    time.sleep(4)
    nodes.kill("s1")
    nodes.start("s1", "traces1")
