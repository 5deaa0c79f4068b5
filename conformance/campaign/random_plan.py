"""Draws a plan from a seed.

Sites, origins, registrars and stores fail independently of each other, so their faults overlap.
Within one kind they come in turn, which keeps the plan inside what the promises cover.
"""

import random

from conformance.campaign.plan import CALM_END_S, NODES, SITES, Fault, Plan
from conformance.cluster import ORIGINS, REGISTRARS, STORES
from conformance.machines.network import VIEWERS

SECONDS = 90
KINDS = ["power_cut", "power_cut", "crash", "kill", "pause", "cut", "mute", "deafen"]
REST_S = (8, 14)  # a node restarts, and an empty one is refilled, before the next of its kind fails


def draw(seed: int) -> Plan:
    chance = random.Random(seed)
    faults = []
    for group in SITES, ORIGINS, REGISTRARS, STORES:
        halted: set[str] = set()
        at_s = round(chance.uniform(6, 12), 2)
        while at_s + (for_s := chance.choice([0.5, 1, 1.3, 2, 4, 6])) <= SECONDS - CALM_END_S:
            faults.append(_fault(chance, group, at_s, for_s, halted))
            at_s = round(at_s + for_s + chance.uniform(*REST_S), 2)
    return Plan(f"Drawn from seed {seed}", SECONDS, sorted(faults, key=lambda fault: fault.at_s))


def _fault(
    chance: random.Random, group: list[str], at_s: float, for_s: float, halted: set[str]
) -> Fault:
    kind, node = chance.choice(KINDS), chance.choice(group)
    if kind in ("cut", "mute", "deafen") and group is SITES:
        sides: list[list[str]] = [[], [VIEWERS], [other for other in NODES if other != node]]
        return Fault(at_s, kind, [node], for_s, chance.choice(sides))
    if kind not in ("power_cut", "crash"):
        return Fault(at_s, kind, [node], for_s)
    disk = chance.choice(["same", "empty", "old" if node in halted else "same"])
    nodes = group if group in (REGISTRARS, STORES) and chance.random() < 0.5 else [node]
    halted.update(nodes)
    old, empty = [node] * (disk == "old"), [node] * (disk == "empty")
    return Fault(at_s, kind, nodes, for_s, old=old, empty=empty)
