"""The cluster under test, as a cluster file in JSON. JSON is YAML, so the nodes read it too."""

import json
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

ORIGINS = ["origin1", "origin2"]
REGISTRARS = ["registrar1", "registrar2", "registrar3"]
STORES = ["traces1", "traces2", "traces3"]


@dataclass(frozen=True)
class Site:
    """One edge. Its neighbors are edges too, those of its own site first."""

    url: str
    link_mbps: float
    neighbors: list[str]


@dataclass(frozen=True)
class Cluster:
    keys: Path
    byte_scale: float
    addresses: dict[str, str]
    origins: list[str]
    stores: list[str]
    sites: dict[str, Site]
    machines: dict[str, list[str]]
    keep_traces_days: float | None


def read(path: Path) -> Cluster:
    try:
        file = json.loads(path.read_text(encoding="utf-8"))
        stores = [node for group in file["trace_groups"] for node in group["members"]]
        registrars = [node for group in file["registrar_groups"] for node in group["members"]]
        edges = [(site, edge) for site in file["sites"] for edge in site.get("edges", [site])]
        machines: dict[str, list[str]] = {}
        for site, edge in edges:
            machines.setdefault(site["id"], []).append(edge["id"])
        nodes = file["origins"] + registrars + stores + [edge for _, edge in edges]
        return Cluster(
            keys=path.parent / file.get("keys", "keys"),
            byte_scale=file.get("byte_scale", 1),
            addresses={node["id"]: node["address"] for node in nodes},
            origins=[node["id"] for node in file["origins"]],
            stores=[node["id"] for node in stores],
            sites={
                edge["id"]: Site("wss://" + edge["viewer_address"], site["link_mbps"], [
                    other for near in [site["id"], *site.get("neighbors", [])]
                    for other in machines[near] if other != edge["id"]
                ])
                for site, edge in edges
            },
            machines=machines,
            keep_traces_days=file.get("keep_traces_days"),
        )
    except (ValueError, KeyError) as error:
        raise ValueError(f"{path}: not a cluster file in JSON: {error}") from error


def describe(
    sites: list[str], address_for: Callable[[str], str], link_mbps: float, byte_scale: float,
    one_link: bool = False,
) -> str:
    """A cluster whose sites are all neighbors. `address_for` gives a node an unused address.

    With `one_link` they are the machines of one site, which has the sum of their links.
    """

    def node(name: str) -> dict[str, object]:
        return {"id": name, "address": address_for(name)}

    def edge(name: str) -> dict[str, object]:
        return node(name) | {
            "viewer_address": address_for(name),
            "cache_memory_mb": max(64, int(2048 * byte_scale)),
        }

    def site(name: str) -> dict[str, object]:
        others = [other for other in sites if other != name]
        return edge(name) | {"link_mbps": link_mbps, "neighbors": others}

    file = {
        "byte_scale": byte_scale,
        "origins": [node(name) for name in ORIGINS],
        "registrar_groups": [{"members": [node(name) for name in REGISTRARS]}],
        "trace_groups": [{"members": [node(name) for name in STORES]}],
        "sites": [site(name) for name in sites] if not one_link else [
            {"id": "site", "link_mbps": link_mbps * len(sites), "edges": list(map(edge, sites))}
        ],
    }
    return json.dumps(file, indent=1) + "\n"
