"""One story's cluster, in memory, and the moves that all stories share."""

import itertools
import json
import os
import shutil
import signal
from contextlib import suppress
from pathlib import Path
from typing import Any

from conformance import cluster
from conformance.client.operator import Operator
from conformance.cluster import ORIGINS, REGISTRARS, STORES
from conformance.history.clients import printed_id
from conformance.history.testbed import FURTHER, OPERATOR, Testbed
from conformance.machines.isolation import tool
from conformance.record import Recorder, now
from conformance.shop import doors, films
from conformance.shop.crowd import Crowd, Headsets, Role
from conformance.shop.desk import Desk
from conformance.shop.events import Ledger

SITES = ["s1", "s2", "s3"]
SECOND_GROUP = FURTHER[1:]
NODES = REGISTRARS + STORES + ORIGINS + SITES
SAMPLE_EVERY = 16


class Club:
    def __init__(self, lumen: Path, scratch: Path, out: Path, stock: Path, seed: int) -> None:
        self.out = out
        self.bed = Testbed(lumen, scratch / "club")
        self.desk = Desk(self.bed, Ledger(out / "ledger.jsonl"), seed)
        self.file: dict[str, Any] = {}
        self.nodes = list(NODES)
        self._films = stock
        self._audience: list[Crowd | Headsets] = []

    def lay_out(
        self, byte_scale: float, link_mbps: float, one_link: bool = False, groups: int = 1
    ) -> None:
        ports = itertools.count(7100)
        self.file = json.loads(cluster.describe(
            SITES, lambda _: f"127.0.0.1:{next(ports)}", link_mbps, byte_scale, one_link
        ))
        for site in self.file["sites"]:
            for edge in site.get("edges", [site]):
                edge |= {"cache_memory_mb": 64, "cache_disk_mb": 2000}
        if groups > 1:
            members = [{"id": id, "address": f"127.0.0.1:{next(ports)}"} for id in SECOND_GROUP]
            self.file["registrar_groups"].append({"members": members})
            self.nodes += SECOND_GROUP
        self.write()
        self.bed.operator = Operator(cluster.read(self.bed.file))
        shutil.copy(self.bed.file, self.out)
        self.desk.operate(0, "keys issue")

    def write(self) -> None:
        draft = self.bed.folder / "draft"
        draft.write_text(json.dumps(self.file, indent=1))
        draft.rename(self.bed.file)

    def stock_films(self) -> None:
        """Each origin has a folder of its own, and the sites know two countries."""
        self.desk.ids = json.loads((self._films / "ids.json").read_text())
        (self.out / "shows").symlink_to(self._films / "shows")
        for origin in self.file["origins"]:
            origin["data"] = f"data/{origin['id']}"
            shutil.copytree(self._films / "shows", self.bed.data(origin["id"]))
        lines = [f"{address}/32,,{land}\n" for land, address in doors.ADDRESSES.items() if land]
        (self.bed.folder / "ranges.csv").write_text("".join(lines))
        self.file["address_ranges"] = "ranges.csv"
        self.write()

    def stock_synthetic(self, *titles: str, seconds: int = films.SECONDS) -> None:
        self.desk.origin_doors = []
        self.desk.site_doors = [doors.Caller.play, doors.Caller.upload, doors.Caller.about]
        for title in titles:
            show = printed_id(self.desk.operate(0, "publish", title, "--seconds", str(seconds)))
            self.desk.ids[title] = show
            shutil.copytree(self.bed.folder / "shows" / show, self.out / "shows" / show)

    def write_notes(self) -> None:
        songs, captions = self.bed.folder / "songs.txt", self.bed.folder / "en.vtt"
        songs.write_text("0:00 Overture\n0:21 Ballad\n0:47 Encore\n")
        captions.write_text(films.captions())
        self.desk.operate(0, "about", "stage", f"--songs={songs}", f"--captions=en={captions}")

    def found(self) -> None:
        self.recover()
        self.bed.speed_up_commands()
        self.desk.wait_for("all are on sale", lambda: all(
            self.on_sale(title) for title in self.desk.ids for _ in range(4)
        ))

    def on_sale(self, title: str) -> bool:
        order = {"show": title, "viewers": ["buyer"]}
        return self.desk.ask("tickets-token", "/v1/tickets", order)[0] == 200

    def cached(self, title: str, site: str) -> float:
        """For what share of the show's segments the site's files hold a piece of the base layer."""
        packs = list((self.out / "shows" / self.desk.ids[title]).glob("*/0.pack"))[::SAMPLE_EVERY]
        pieces = [pack[len(pack) // 4:][:16] for pack in map(Path.read_bytes, packs)]
        others = [show for name, show in self.desk.ids.items() if name != title]
        files = []
        for folder, inner, names in os.walk(self.bed.data(site) / "cache"):
            inner[:] = [name for name in inner if name not in others]
            for name in names:
                with suppress(FileNotFoundError):  # the site is deleting it
                    files.append(Path(folder, name).read_bytes())
        return sum(any(piece in file for file in files) for piece in pieces) / len(pieces)

    def is_cached(self, title: str) -> bool:
        return any(self.cached(title, site) for site in SITES)

    def watch(self, roles: list[Role]) -> None:
        self._audience.append(Crowd(self.bed.operator.cluster, self.out, roles))

    def wear_headsets(self, roles: list[Role]) -> None:
        self._audience.append(Headsets(self.bed.lumen, self.bed.operator.cluster, self.out, roles))

    def harm(self, how: str, *nodes: str) -> None:
        """A node that is cut off keeps its viewers, and one that is parted also the operator."""
        self.desk.note(f"{how} {' '.join(nodes)}")
        if how == "pause":
            self.bed.signal(signal.SIGSTOP, *nodes)
        elif how in ("cut", "part"):
            far = [node for node in self.nodes if node not in nodes] + [OPERATOR] * (how == "cut")
            self.bed.cut(list(nodes), far)
            self.bed.cut(far, list(nodes))
        else:
            self.bed.kill(*nodes)
            for node in nodes if how == "wipe" else ():
                self.bed.wipe(node)

    def power_cut(self) -> None:
        self.harm("kill", *self.bed.running)
        tool("mount", "-t", "tmpfs", "memory", "/dev/shm")

    def image(self, name: str) -> int:
        """All disks at one instant, which it returns."""
        self.desk.note(f"image {name}")
        taken = now()
        self.bed.signal(signal.SIGSTOP, *self.bed.running)
        (self.bed.folder / name).mkdir()
        parts = [self.bed.folder / part for part in ("data", "shows", "keys")]
        tool("cp", "-a", *filter(Path.exists, parts), self.bed.folder / name)
        self.bed.signal(signal.SIGCONT, *self.bed.running)
        return taken

    def restore(self, name: str, *parts: str) -> None:
        """A part is a stopped node, `shows` or `keys`."""
        self.desk.note(f"restore {' '.join(parts)} from {name}")
        for part in parts:
            path = f"data/{part}" if part in self.nodes else part
            shutil.rmtree(self.bed.folder / path, ignore_errors=True)
            if (self.bed.folder / name / path).exists():
                tool("cp", "-a", self.bed.folder / name / path, self.bed.folder / path)

    def revive(self, *but: str) -> None:
        self.desk.note(f"revive, after {self.bed.mend()} dropped packets")
        self.bed.signal(signal.SIGCONT, *self.bed.running)
        self.bed.start(*(node for node in self.nodes if node not in [*self.bed.running, *but]))

    def recover(self, *but: str) -> None:
        self.revive(*but)
        self.desk.wait_for("all are ready", lambda: all(map(self.bed.is_ready, self.bed.running)))

    def settle(self) -> None:
        """Once every node has confirmed one more change, it owes all earlier ones."""
        self.desk.refund(viewer="nobody")
        self.desk.sweep()

    def dismiss(self) -> None:
        while self._audience:
            self._audience.pop().leave()

    def read_back(self) -> None:
        self.dismiss()
        recorder = Recorder(self.out / "record/stores.jsonl")
        self.bed.operator.read_back(recorder)
        recorder.close()

    def close(self) -> None:
        self.dismiss()
        self.desk.close()
        ended = [node for node, process in self.bed.running.items() if process.poll() is not None]
        self.desk.note("no node has ended unasked", not ended, " ".join(ended))
        self.desk.ledger.close()
        for log in self.bed.folder.glob("*.log"):
            shutil.copy(log, self.out)
