"""A fault plan, as a JSON file. conformance/README.md describes the fields."""

import json
from dataclasses import dataclass, field
from pathlib import Path

from conformance.cluster import ORIGINS, REGISTRARS, STORES
from conformance.machines.network import VIEWERS

SITES = ["s1", "s2", "s3"]
NODES = ORIGINS + REGISTRARS + STORES + SITES
REGIONS = {
    "home": [VIEWERS],
    "east": ["origin1", "registrar1", "traces1", "s1"],
    "west": ["origin2", "registrar2", "traces2", "s2"],
    "north": ["registrar3", "traces3", "s3"],
}
ROUND_TRIPS_MS = {
    ("home", "east"): 20, ("home", "west"): 40, ("home", "north"): 80,
    ("east", "west"): 40, ("east", "north"): 80, ("west", "north"): 60,
}
KINDS = [
    "power_cut", "crash", "kill", "restart", "pause", "cut", "mute", "deafen", "step_clock", "rot",
    "fill", "ignore_fsync", "drain", "lumen",
]
CALM_END_S = 15


@dataclass(frozen=True)
class Fault:
    at_s: float
    do: str
    nodes: list[str] = field(default_factory=list)
    for_s: float = 0
    peers: list[str] = field(default_factory=list)
    old: list[str] = field(default_factory=list)
    empty: list[str] = field(default_factory=list)
    rotten: list[str] = field(default_factory=list)
    by_s: int = 0
    arguments: list[str] = field(default_factory=list)

    def __post_init__(self) -> None:
        if self.do not in KINDS:
            raise ValueError(f"{self}: `do` is one of {', '.join(KINDS)}")
        if not (self.arguments if self.do == "lumen" else self.nodes):
            raise ValueError(f"{self}: it names nothing to act on")
        if unknown := set(self.nodes) - set(NODES) | set(self.peers) - {*NODES, VIEWERS}:
            raise ValueError(f"{self}: there is no {min(unknown)}")
        halted = self.nodes if self.do in ("power_cut", "crash") else []
        if not {*self.old, *self.empty, *self.rotten} <= set(halted):
            raise ValueError(f"{self}: only a node that crashes or loses power changes its disk")

    def __str__(self) -> str:
        return json.dumps({name: value for name, value in vars(self).items() if value})


@dataclass(frozen=True)
class Plan:
    about: str
    seconds: float
    faults: list[Fault]
    delay_scale: float = 1
    clock_rates: dict[str, float] = field(default_factory=dict)
    must_fail: list[str] = field(default_factory=list)
    revoked: int = 0
    unpublished: int = 0
    crowded: bool = False
    one_link: bool = False
    garbled: bool = False
    deleted: int = 40
    deletes_from_s: float = 0
    show_deletes: dict[str, float] = field(default_factory=dict)
    keep_traces_s: float = 0

    def __post_init__(self) -> None:
        if unknown := set(self.clock_rates) - set(NODES):
            raise ValueError(f"clock_rates: there is no {min(unknown)}")
        halted: set[str] = set()
        for fault in sorted(self.faults, key=lambda fault: fault.at_s):
            if fault.at_s + fault.for_s > self.seconds - CALM_END_S:
                raise ValueError(f"{fault}: it must end {CALM_END_S} s before the plan does")
            if not set(fault.old) <= halted:
                raise ValueError(f"{fault}: an old disk is that of an earlier crash or power cut")
            if fault.do in ("power_cut", "crash"):
                halted.update(fault.nodes)

    def least_delays(self) -> dict[str, int]:
        """From the viewers to each site or back, in microseconds."""
        return {
            site: int(ROUND_TRIPS_MS["home", region] * self.delay_scale * 500)
            for region, nodes in REGIONS.items() for site in SITES if site in nodes
        }

    def write(self, path: Path) -> None:
        faults = [json.loads(str(fault)) | {"at_s": fault.at_s} for fault in self.faults]
        path.write_text(json.dumps(vars(self) | {"faults": faults}, indent=1) + "\n")


def read(path: Path) -> Plan:
    try:
        fields = json.loads(path.read_bytes())
        return Plan(**fields | {"faults": [Fault(**fault) for fault in fields["faults"]]})
    except (ValueError, KeyError, TypeError) as error:
        raise ValueError(f"{path}: not a fault plan: {error}") from error
