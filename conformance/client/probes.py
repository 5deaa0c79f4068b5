"""Asks a healthy cluster for what the manual says it refuses, and records each answer."""

import asyncio
import base64
import hmac
import itertools
import json
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from urllib.parse import urlsplit

from conformance.client import bad_messages, wire
from conformance.client.bad_messages import ending, wait_for
from conformance.client.connection import Connection
from conformance.client.operator import Operator
from conformance.client.player import Player
from conformance.record import Deleted, Joined, Left, Probed, Recorder, now

DENIED = ["401", "403"]
WELCOME = "welcome"
NO_TICKET = f"goodbye {wire.BAD_TICKET}"


def _forgeries(ticket: str, public_keys: bytes) -> dict[str, str]:
    head, claims, signature = ticket.split(".")

    def edited(part: str, **changes: object) -> str:
        fields = json.loads(base64.urlsafe_b64decode(part + "==")) | changes
        return wire.base64url(json.dumps(fields).encode())

    symmetric = f"{edited(head, alg='HS256')}.{claims}"
    mac = hmac.digest(public_keys, symmetric.encode(), "sha256")
    return {
        "an empty ticket": "",
        "rubbish as a ticket": "a.b.c",
        "a wrong signature": f"{head}.{claims}.{signature[1:9]}{signature[0]}x{signature[10:]}",
        "an edited viewer": f"{head}.{edited(claims, sub='another')}.{signature}",
        "an edited expiry": f"{head}.{edited(claims, exp=4_000_000_000)}.{signature}",
        "an unsigned ticket": f"{edited(head, alg='none')}.{claims}.",
        "a ticket signed with HS256": f"{symmetric}.{wire.base64url(mac)}",
    }


class Probes:
    def __init__(self, operator: Operator, recorder: Recorder, title: str, name: str) -> None:
        self._operator = operator
        self._cluster = operator.cluster
        self._recorder = recorder
        self._title = title
        self._name = name
        self._numbers = itertools.count()
        self._players: list[Player] = []

    def run(self) -> None:
        self._credentials()
        self._lesser_credentials()
        asyncio.run(self._viewer_ports())
        for player in self._players:
            player.log(Left(now()))

    def _note(self, what: str, allowed: list[str], got: object) -> None:
        self._recorder.add("operator", Probed(now(), what, allowed, str(got)))

    async def _player(self, life_s: int = 3600) -> Player:
        """A call on this thread would hold up the other probes, whose tickets may then expire."""
        name = f"{self._name}-{next(self._numbers)}"
        show, tickets = await asyncio.to_thread(self._operator.tickets, self._title, [name], life_s)
        player = Player(self._operator.setting(self._recorder, show), name, tickets[0])
        player.log(Joined(now(), time.time(), name, show, False))
        player.playback.seek(0)
        self._players.append(player)
        return player

    def _credentials(self) -> None:
        cluster, operator, player = self._cluster, self._operator, asyncio.run(self._player())
        origin, store, show = cluster.origins[0], cluster.stores[0], player.setting.show
        guarded: list[tuple[str, str, object]] = [
            (origin, "/v1/tickets", {"show": self._title, "viewers": ["stranger"]}),
            (origin, "/v1/shows", None),
            (store, "/v1/traces", None),
            (store, "/v1/traces/delete", {"viewer": "nobody"}),
            (next(iter(cluster.sites)), "/v1/viewings", None),
            (next(iter(cluster.sites)), "/v1/drain", {}),
            (next(iter(cluster.sites)), f"/v1/warm/{show}", {}),
        ]
        for node, address in cluster.addresses.items():
            guarded += [(node, "/v1/status", None), (node, "/metrics", None)]
            self._note(f"{node} /health", ["200"], operator.request(node, "/health", None)[0])
            self._old_tls(f"https://{address}")
        strangers = {"nothing": None, "a wrong credential": "0" * 64, "a ticket": player.ticket}
        asks = [(*route, who) for route in guarded for who in strangers]

        def ask(node: str, path: str, body: object, who: str) -> int:
            return operator.request(node, path, strangers[who], body)[0]

        with ThreadPoolExecutor(8) as threads:  # each takes three round trips
            for (node, path, _, who), status in zip(asks, threads.map(ask, *zip(*asks))):
                self._note(f"{node} {path} with {who}", DENIED, status)
        path = f"/v1/shows/{show}/0/5.pack"
        status, _ = operator.request(origin, path, operator.credential, None)
        self._note(f"{origin} {path} as the operator", DENIED, status)
        for site in cluster.sites.values():
            self._old_tls(site.url)

    def _lesser_credentials(self) -> None:
        cluster = self._cluster
        origin, store, site = cluster.origins[0], cluster.stores[0], next(iter(cluster.sites))
        allowed_to: list[tuple[str, str, object, str]] = [
            (origin, "/v1/tickets", {"show": self._title, "viewers": ["customer"]}, "tickets"),
            (origin, "/v1/shows", None, "tickets"),
            (site, "/v1/status", None, "metrics"),
            (site, "/metrics", None, "metrics"),
            (site, "/v1/viewings", None, "operator"),
            (site, "/v1/drain", {}, "operator"),
            (store, "/v1/traces", None, "operator"),
            (store, "/v1/traces/delete", {"viewer": "nobody"}, "operator"),
            (store, "/v1/traces/restore", "", "operator"),
        ]
        for who in "metrics", "tickets":
            credential = (cluster.keys / f"operator/{who}-token").read_text().strip()
            for node, path, body, holder in allowed_to:
                status, _ = self._operator.request(node, path, credential, body)
                self._note(f"{node} {path} as {who}", ["200"] if who == holder else DENIED, status)

    def _old_tls(self, url: str) -> None:
        address, tls = urlsplit(url), self._operator.new_tls()
        tls.maximum_version = ssl.TLSVersion.TLSv1_2
        with socket.create_connection((address.hostname, address.port or 443), 20) as plain:
            try:
                tls.wrap_socket(plain, server_hostname=address.hostname).close()
                got = "accepted"
            except (ssl.SSLError, ConnectionError):
                got = "refused"
        self._note(f"TLS 1.2 at {url}", ["refused"], got)

    async def _viewer_ports(self) -> None:
        urls = [site.url for site in self._cluster.sites.values()]
        checks = [self._expiry, self._idleness, self._deletion, self._entry, self._messages]
        await asyncio.gather(*(check(url) for url in urls for check in checks))

    async def _knock(self, player: Player, url: str, hello: str | None = None) -> str:
        connection = Connection(player, url, wire.LAST_RESORT, hello=hello)
        await wait_for(lambda: connection.welcomed or connection.ended)
        got = WELCOME if connection.welcomed else ending(connection)
        connection.close()
        return got

    async def _entry(self, url: str) -> None:
        player = await self._player()
        self._note("a good ticket", [WELCOME], await self._knock(player, url))
        playhead, link = wire.Playhead(1, 0, 0, 0), wire.Link(0, 0, 0)
        hellos = {
            "a short hello": "AAAA",
            "a counter of 2^53": wire.hello(1 << 53, 1, 2, playhead, link),
            "a need of 3": wire.hello(9, 1, 3, playhead, link),
            "a buffer of 4": wire.hello(9, 1, 2, playhead, link, buffer=4),
            "a buffer of 17": wire.hello(9, 1, 2, playhead, link, buffer=17),
        }
        for what, hello in hellos.items():
            self._note(what, [bad_messages.REJECTED], await self._knock(player, url, hello))
        keys = (self._cluster.keys / "public/ticket-keys.json").read_bytes()
        for what, player.ticket in _forgeries(player.ticket, keys).items():
            self._note(what, [NO_TICKET], await self._knock(player, url))
        opens = (datetime.now(UTC) + timedelta(days=1)).isoformat(timespec="seconds")
        body = {"show": self._title, "viewers": [player.name], "opens": opens}
        origin = self._cluster.origins[0]
        sold = await asyncio.to_thread(self._operator.call, origin, "/v1/tickets", body)
        player.ticket = json.loads(sold)["tickets"][0]
        self._note("a ticket that opens tomorrow", [NO_TICKET], await self._knock(player, url))

    async def _messages(self, url: str) -> None:
        player = await self._player()
        for what, send in bad_messages.ALL.items():
            got = await bad_messages.answer_to(send, player, url)
            self._note(what, [bad_messages.REJECTED], got)

    async def _idleness(self, url: str) -> None:
        connection = Connection(await self._player(), url, wire.LAST_RESORT)
        await wait_for(lambda: connection.ended)
        self._note("a viewer that never bids", [f"goodbye {wire.IDLE}"], ending(connection))
        connection.close()

    async def _expiry(self, url: str) -> None:
        player = await self._player(life_s=6)
        first, expired_at = player.ticket, now() + 7_000_000
        connection = Connection(player, url, wire.LAST_RESORT)
        while now() < expired_at:
            connection.bid_if_due()
            await asyncio.sleep(0.05)
        got = ending(connection) if connection.ended else "connected"
        self._note("staying past a ticket's life", ["connected"], got)
        connection.close()
        self._note("a renewed ticket", [WELCOME], await self._knock(player, url))
        player.ticket = first
        self._note("an expired ticket", [NO_TICKET], await self._knock(player, url))

    async def _deletion(self, url: str) -> None:
        """The judge of traces reads the outcome from the receipts and the stores."""
        player = await self._player()
        connection = Connection(player, url, wire.LAST_RESORT)

        def settled() -> bool:
            if connection.welcomed:
                connection.bid_if_due()
                connection.upload()
            return not player.unsaved

        player.cut_chunk()
        await wait_for(settled)
        body = {"viewer": player.name}
        store = self._cluster.stores[0]
        await asyncio.to_thread(self._operator.call, store, "/v1/traces/delete", body)
        player.log(Deleted(now()))
        player.cut_chunk()
        await wait_for(settled)
        self._note("uploads without an answer, around a delete", ["0"], len(player.unsaved))
        connection.close()
