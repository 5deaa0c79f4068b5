"""The cluster under test, with a machine for each node, run as the manual tells an operator to."""

import itertools
import json
import subprocess
import sys
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

from conformance import cluster
from conformance.campaign.plan import NODES, REGIONS, ROUND_TRIPS_MS, SITES, Plan
from conformance.local import BYTE_SCALE, TITLE
from conformance.machines import garbler
from conformance.machines.isolation import tool
from conformance.machines.machine import Machine
from conformance.machines.network import Network

MBPS_A_VIEWER = 5
BOOKED = 0.9  # so the loss of one site leaves the other two over-full


class Deployment:
    def __init__(self, lumen: list[str], folder: Path, scratch: Path, plan: Plan) -> None:
        delays = {pair: ms * plan.delay_scale for pair, ms in ROUND_TRIPS_MS.items()}
        self.network = Network(REGIONS, delays)
        self.machines = {
            node: Machine(node, self.network, scratch, plan.clock_rates.get(node, 1))
            for node in NODES
        }
        self.file = folder / "cluster.yaml"
        self.brief_titles = [f"brief{number}" for number in range(plan.unpublished)]
        self.flips = folder / "flips"
        self._lumen = lumen
        self._plan = plan
        self._show_s = int(plan.seconds) + 45
        self._supervisors: dict[str, subprocess.Popen[bytes]] = {}
        self._processes: dict[tuple[str, int], set[int]] = defaultdict(set)

    def install(self, viewers: int) -> None:
        """Also publishes the show in `shows`, which only the judges read."""
        self.lumen("init", str(self.file.parent))
        ports = itertools.count(7100)
        link_mbps = round(viewers / len(SITES) / BOOKED * MBPS_A_VIEWER)
        file = json.loads(cluster.describe(
            SITES, lambda node: f"{self.network.address(node)}:{next(ports)}", link_mbps,
            BYTE_SCALE, self._plan.one_link,
        ))
        edges = [edge for site in file["sites"] for edge in site.get("edges", [site])]
        for node in file["origins"] + file["trace_groups"][0]["members"] + edges:
            node["data"] = str(self.machines[node["id"]].disk.folder / "data")
        if self._plan.garbled:
            for edge in edges:
                edge["listen"] = f"0.0.0.0:{garbler.HIDDEN_PORT}"
        if self._plan.keep_traces_s:
            file["keep_traces_days"] = round(self._plan.keep_traces_s / 86_400, 6)
        self.file.write_text(json.dumps(file, indent=1))
        self.lumen("keys", "issue", str(self.file))
        self.lumen("keys", "rotate-nodes", str(self.file))
        self.publish()
        for machine in self.machines.values():
            machine.boot()
        for origin in cluster.ORIGINS:
            self.publish("--origin", origin)
        for title in [*self.brief_titles, *self._plan.show_deletes]:
            seconds = 5 if title in self.brief_titles else self._show_s
            publish = "publish", str(self.file), title, "--seconds", str(seconds)
            self.lumen(*publish)
            for origin in cluster.ORIGINS:
                self.lumen(*publish, "--origin", origin)

    def lumen(self, *arguments: str) -> None:
        tool(*self._lumen, *arguments)

    def publish(self, *options: str) -> None:
        self.lumen("publish", str(self.file), TITLE, "--seconds", str(self._show_s), *options)

    def start(self, node: str) -> None:
        with self.file.with_name(f"{node}.log").open("ab") as log:
            command = [*self._lumen, "up", str(self.file), node]
            self._supervisors[node] = self.machines[node].run(command, log)
            if self._plan.garbled and node in SITES:
                target = cluster.read(self.file)
                words = map(str, [target.keys, node, target.addresses[node], self.flips])
                self.machines[node].run([sys.executable, "-m", garbler.__name__, *words], log)

    def stop(self, node: str) -> None:
        self._supervisors[node].terminate()
        self._supervisors[node].wait()

    def note_processes(self) -> None:
        """Call it often. `lumen up` restarts a node that ends, which would otherwise go unseen."""
        for node, supervisor in list(self._supervisors.items()):
            with suppress(OSError):
                for thread in Path(f"/proc/{supervisor.pid}/task").iterdir():
                    for child in (thread / "children").read_text().split():
                        if Path(f"/proc/{child}/comm").read_text() == "java\n":
                            self._processes[node, supervisor.pid].add(int(child))

    def unasked_restarts(self, node: str) -> int:
        lives = [len(pids) for (name, _), pids in self._processes.items() if name == node]
        if not lives:
            raise OSError(f"no process of {node} was ever seen")
        return sum(lives) - len(lives)
