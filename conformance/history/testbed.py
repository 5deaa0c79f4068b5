"""A cluster on a private loopback, and all that can be done to its nodes.

Each node runs under a group id of its own, by which the firewall knows who dialed a connection.
"""

import itertools
import json
import os
import shutil
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

from conformance import cluster
from conformance.client.operator import Operator
from conformance.cluster import ORIGINS, REGISTRARS, STORES
from conformance.machines.isolation import tool

SITES = ["s1", "s2"]
FOLLOWERS = ORIGINS + SITES
NODES = REGISTRARS + FOLLOWERS
OPERATOR = "operator"
FURTHER = ["s3", "registrar4", "registrar5", "registrar6"]
GROUPS = {name: 5000 + place for place, name in enumerate([OPERATOR, *NODES, *STORES, *FURTHER])}
LOG = "control/log"
LINK_MBPS = 500  # a site of this size does not rehearse, which would take a core for 17 s
BYTE_SCALE = 0.01
SMALL_JVM = "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC -XX:-UsePerfData"
COMMAND_PATIENCE_S = 90
BUCKET = {"endpoint": "http://127.0.0.1:9000", "region": "us-east-1", "bucket": "lumen"}
BUCKET_KEY = {"access_key_id": "conformance", "secret_access_key": "conformance"}


class Testbed:
    def __init__(self, lumen: Path, folder: Path) -> None:
        self.lumen = lumen
        self.folder = folder
        self.file = folder / "cluster.yaml"
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.has_bucket = False
        self._class_cache = ""
        tool(lumen, "init", folder)
        ports = itertools.count(7100)
        self.file.write_text(
            cluster.describe(SITES, lambda _: f"127.0.0.1:{next(ports)}", LINK_MBPS, BYTE_SCALE)
        )
        self.operator = Operator(cluster.read(self.file))

    def use_bucket(self) -> None:
        self.has_bucket = True
        (self.folder / "minio/lumen").mkdir(parents=True)
        key = self.folder / "keys/origin/s3.json"
        key.touch(0o600)
        key.write_text(json.dumps(BUCKET_KEY))
        self.file.write_text(json.dumps(json.loads(self.file.read_text()) | {"s3": BUCKET}))
        settings = {
            "MINIO_ROOT_USER": BUCKET_KEY["access_key_id"], "MINIO_BROWSER": "off",
            "MINIO_ROOT_PASSWORD": BUCKET_KEY["secret_access_key"], "MINIO_UPDATE": "off",
        }
        command = ["minio", "server", "--address", "127.0.0.1:9000", str(self.folder / "minio")]
        with (self.folder / "minio.log").open("ab") as log:
            subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | settings)
        ready = f"{BUCKET['endpoint']}/minio/health/cluster"
        tool("curl", "--noproxy", "*", "--fail", "--retry", "6", "--retry-all-errors", ready)

    def command(self, verb: str, *words: str, file: Path | None = None) -> tuple[int, str]:
        """The exit status and the output. It yields the processor to the nodes."""
        done = subprocess.run(
            ["nice", *self._as(OPERATOR), *verb.split(), str(file or self.file), *words], text=True,
            stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
            env=self._environment(OPERATOR, self._class_cache), timeout=COMMAND_PATIENCE_S,
        )
        lines = (line for line in done.stdout.splitlines() if line.strip() and "% [" not in line)
        return done.returncode, "\n".join(lines)

    def speed_up_commands(self) -> None:
        """Keeps the classes that a command loads, which halves the cost of each later one."""
        archive = self.folder / "commands.jsa"
        self._class_cache = f"-Xlog:disable -XX:ArchiveClassesAtExit={archive}"
        self.command("revoke", "--viewer", "nobody")
        self._class_cache = f"-Xlog:disable -XX:SharedArchiveFile={archive}"

    def start(self, *nodes: str) -> None:
        for node in nodes:
            role = "edge" if node in self.operator.cluster.sites else node[:-1]
            with (self.folder / f"{node}.log").open("ab") as log:
                self.running[node] = subprocess.Popen(
                    [*self._as(node), role, str(self.file), node], env=self._environment(node),
                    stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                )

    def signal(self, number: signal.Signals, *nodes: str) -> None:
        for node in nodes:
            self.running[node].send_signal(number)

    def kill(self, *nodes: str, gently: bool = False) -> None:
        self.signal(signal.SIGTERM if gently else signal.SIGKILL, *nodes)
        for node in nodes:
            self.running.pop(node).wait()

    def data(self, node: str) -> Path:
        return self.folder / "data" / node

    def back_up(self, node: str) -> None:
        """The node is frozen meanwhile, so that the copy is of one instant."""
        self.signal(signal.SIGSTOP, node)
        os.waitpid(self.running[node].pid, os.WUNTRACED)
        shutil.rmtree(self.folder / "backups" / node, ignore_errors=True)
        shutil.copytree(self.data(node), self.folder / "backups" / node)
        kept = self.folder / "backups" / f"{node}.log"
        kept.unlink(missing_ok=True)
        with suppress(FileNotFoundError):
            kept.hardlink_to(self.data(node) / LOG)
        self.signal(signal.SIGCONT, node)

    def wipe(self, node: str) -> None:
        shutil.rmtree(self.data(node))

    def roll_back(self, node: str) -> None:
        self.wipe(node)
        shutil.copytree(self.folder / "backups" / node, self.data(node))

    def restore_image(self, node: str) -> None:
        """The log goes back in the very file that it was, as with an image of the disk."""
        log, kept = self.data(node) / LOG, self.folder / "backups" / f"{node}.log"
        kept.write_bytes((self.folder / "backups" / node / LOG).read_bytes())
        log.unlink()
        log.hardlink_to(kept)

    def set_aside(self, node: str) -> None:
        """The stopped node goes on with a copy of its folder. The very files can be put back."""
        self.data(node).rename(self.folder / f"{node}.aside")
        shutil.copytree(self.folder / f"{node}.aside", self.data(node))

    def put_back(self, node: str) -> None:
        self.wipe(node)
        (self.folder / f"{node}.aside").rename(self.data(node))

    def set_clock(self, node: str, offset_s: int) -> None:
        """A running node's wall clock jumps within a second."""
        draft = self.folder / "clock.new"
        draft.write_text(f"{offset_s:+}\n")
        draft.rename(self.folder / f"{node}.clock")

    def cut(self, senders: list[str], receivers: list[str], dials_only: bool = False) -> None:
        """Drops what the senders send, or with `dials_only` only on connections that they dial."""
        rules = [
            f"ct mark {GROUPS[dialer]} th {end} {self._port(server)} counter drop"
            for sender in senders for receiver in receivers
            for dialer, end, server in [(sender, "dport", receiver), (receiver, "sport", sender)]
            if server != OPERATOR and not (dials_only and end == "sport")
        ]
        tool("nft", "-f", "-", feed="".join(f"add rule cuts drops {rule}\n" for rule in rules))

    def mend(self) -> int:
        """Ends every cut, and returns how many packets they dropped."""
        listing = json.loads(tool("nft", "--json", "list chain cuts drops"))["nftables"]
        tool("nft", "flush chain cuts drops")
        rules = [item["rule"] for item in listing if "rule" in item]
        return sum(rule["expr"][2]["counter"]["packets"] for rule in rules)

    def is_ready(self, node: str) -> bool:
        with suppress(OSError):
            return bool(self.operator.request(node, "/ready", self.operator.credential)[0] == 200)
        return False

    def leads(self, member: str) -> bool:
        with suppress(OSError):
            lines = self.operator.call(member, "/metrics").decode().splitlines()
            return any(x.startswith("lumen_control_leads") and float(x.split()[-1]) for x in lines)
        return False

    def _port(self, node: str) -> str:
        return self.operator.cluster.addresses[node].split(":")[1]

    def _as(self, name: str) -> list[str]:
        return ["setpriv", f"--regid={GROUPS[name]}", "--clear-groups", str(self.lumen)]

    def _environment(self, name: str, options: str = "") -> dict[str, str]:
        settings = {**os.environ, "LUMEN_JAVA_OPTS": f"{SMALL_JVM} {options}"}
        if not (clock := self.folder / f"{name}.clock").exists():
            return settings
        libraries = list(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
        if not libraries:
            raise OSError("faketime is not installed")
        return settings | {
            "LD_PRELOAD": str(libraries[0]), "FAKETIME_TIMESTAMP_FILE": str(clock),
            "FAKETIME_CACHE_DURATION": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0", "NO_FAKE_STAT": "1",
        }


def prepare_namespace() -> None:
    tool("ip", "link", "set", "lo", "up")
    tool("mount", "-t", "tmpfs", "memory", "/dev/shm")
    marks = "".join(f"ct state new meta skgid {n} ct mark set {n};" for n in GROUPS.values())
    tool("nft", f"""table cuts {{
        chain marks {{ type filter hook output priority 0; {marks} }}
        chain drops {{ type filter hook input priority 0; }}
    }}""")
