"""A router that joins machines in several regions, delays their packets, and can drop them."""

import itertools
import json
import os
import subprocess
import sys
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager

from conformance.machines import delay_line
from conformance.machines.isolation import tool

ROUTER = "router"
VIEWERS = "viewers"  # the namespace of the caller


def within(namespace: str) -> list[str]:
    return ["nsenter", f"--net=/run/netns/{namespace}"]


class Network:
    def __init__(
        self, regions: Mapping[str, Sequence[str]], round_trips_ms: Mapping[tuple[str, str], float]
    ) -> None:
        region_nets = {region: f"10.{number}" for number, region in enumerate(regions)}
        self._nets = {
            name: f"{region_nets[region]}.{number}"
            for region, names in regions.items()
            for number, name in enumerate(names)
        }
        self._cuts = itertools.count()
        tool("ip", "netns", "add", ROUTER)
        tool(*within(ROUTER), "tee", "/proc/sys/net/ipv4/ip_forward", feed="1")
        _ip(ROUTER, "route add blackhole 10.0.0.0/8")  # an unplugged machine draws no ICMP error
        for table, ((one, other), round_trip_ms) in enumerate(round_trips_ms.items(), 1):
            self._delay(table, region_nets[one], region_nets[other], round_trip_ms / 2)
        tool("ip", "netns", "attach", VIEWERS, str(os.getpid()))
        self._wire(VIEWERS)

    def address(self, name: str) -> str:
        return self._nets[name] + ".2"

    def plug(self, name: str) -> None:
        """Gives the machine a new network stack, which knows no connection, as after a boot."""
        tool("ip", "netns", "add", name)
        self._wire(name)

    def unplug(self, name: str) -> None:
        _ip(ROUTER, f"link del dev {name}")
        tool("ip", "netns", "del", name)

    @contextmanager
    def cut(self, senders: list[str], receivers: list[str], one_way: bool) -> Iterator[None]:
        """Drops packets silently. A cut that met none has tested nothing, and raises OSError."""
        table, nft = f"ip cut{next(self._cuts)}", [*within(ROUTER), "nft"]
        sides = [", ".join(map(self.address, side)) for side in (senders, receivers)]
        ways = [sides] if one_way else [sides, sides[::-1]]
        rules = "".join(f"ip saddr {{{a}}} ip daddr {{{b}}} counter drop;" for a, b in ways)
        chain = f"chain cut {{ type filter hook forward priority 0; {rules} }}"
        tool(*nft, f"table {table} {{ {chain}; }}")
        yield
        listing = json.loads(tool(*nft, "--json", f"list table {table}"))["nftables"]
        tool(*nft, f"delete table {table}")
        counters = [item["rule"]["expr"][2]["counter"] for item in listing if "rule" in item]
        if not any(counter["packets"] for counter in counters):
            raise OSError(f"the cut from {senders} to {receivers} dropped nothing")

    def _wire(self, name: str) -> None:
        net = self._nets[name]
        _ip(
            ROUTER, f"link add name {name} type veth peer name eth0 netns {name}",
            f"address add {net}.1/24 dev {name}", f"link set dev {name} up",
        )
        _ip(
            name, "link set dev lo up", f"address add {net}.2/24 dev eth0", "link set dev eth0 up",
            f"route add default via {net}.1",
        )

    def _delay(self, table: int, one: str, other: str, delay_ms: float) -> None:
        device = f"delay{table}"
        command = [sys.executable, "-m", delay_line.__name__, device, str(delay_ms)]
        line = subprocess.Popen([*within(ROUTER), *command], stdout=subprocess.PIPE)
        if not line.stdout or not line.stdout.readline():
            raise OSError("a delay line did not start")
        _ip(
            ROUTER, f"link set dev {device} txqueuelen 20000 up",
            f"route add default dev {device} table {table}",
            f"rule add priority 1 iif {device} lookup main",
            f"rule add priority 2 from {one}.0.0/16 to {other}.0.0/16 lookup {table}",
            f"rule add priority 2 from {other}.0.0/16 to {one}.0.0/16 lookup {table}",
        )


def _ip(namespace: str, *commands: str) -> None:
    tool(*within(namespace), "ip", "-batch", "-", feed="\n".join(commands) + "\n")
