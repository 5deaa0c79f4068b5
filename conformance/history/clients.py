"""The storefront, the operator's commands and ticket holders. Each call adds to the history."""

import asyncio
import base64
import hashlib
import http.client
import itertools
import json
import random
import re
import ssl
from contextlib import suppress
from datetime import UTC, datetime
from typing import Any

from conformance.client import wire
from conformance.client.websocket import WebSocket
from conformance.history.events import (
    ADMITTED, NO_ANSWER, NO_VERDICT, REFUSED, Booking, Command, History, Join, Listing, Sale,
)
from conformance.history.linear import LASTING
from conformance.history.testbed import SITES, Testbed
from conformance.record import now

TICKET_LIFE_S = 604_800  # longer than any clock is wrong
PATIENCE_S = 6
SHOWINGS = "/v1/showings"
WELCOME, GOODBYE = 1, 12
READ, PROPOSE = "/v1/control/read?format=3", "/v1/control/propose?format=3"
CONFIRM = "/v1/access/confirm"


class Clients:
    def __init__(self, bed: Testbed, history: History) -> None:
        self.sold: list[Sale] = []
        self._bed = bed
        self._history = history
        self._token = (bed.folder / "keys/operator/tickets-token").read_text().strip()
        self._numbers = itertools.count(1)
        self._tickets: dict[int, str] = {}
        self._committed = 0

    def sell(self, origin: str, viewer: str, title: str, **terms: str) -> Sale:
        order = {"show": title, "viewers": [viewer], "life_s": TICKET_LIFE_S, **terms}
        since, number = now(), next(self._numbers)
        status, answer = self.ask(origin, "/v1/tickets", self._token, order)
        show = answer["show"] if status == 200 else answer
        sale = Sale(since, now(), origin, viewer, title, number, status, show)
        self._history.add(sale)
        if status == 200:
            self._tickets[number] = answer["tickets"][0]
            self.sold += [sale] * (not terms)
        return sale

    def book(self, origin: str, verb: str, name: str, start_ms: int = 0) -> Booking:
        since, number = now(), next(self._numbers)
        starts = datetime.fromtimestamp(start_ms / 1000, UTC).isoformat()
        method, path, body = {
            "schedule": ("POST", SHOWINGS, {"show": LASTING[0], "name": name, "starts": starts}),
            "cancel": ("DELETE", f"{SHOWINGS}/{name}", None),
            "find": ("GET", SHOWINGS, None),
            "sell": ("POST", "/v1/tickets", {
                "showing": name, "viewers": [f"guest{number}"], "life_s": TICKET_LIFE_S,
            }),
        }[verb]
        status, answer = self.ask(origin, path, self._bed.operator.credential, body, method)
        if status == 200 and verb == "sell":
            ticket = self._tickets[number] = answer["tickets"][0]
            start_ms = json.loads(base64.urlsafe_b64decode(ticket.split(".")[1] + "=="))["start_ms"]
        elif status == 200 and verb == "find":
            start_ms = sum(listed["start_ms"] for listed in answer if listed["name"] == name)
        said = "" if status == 200 else answer
        booking = Booking(since, now(), origin, verb, name, start_ms, number, status, said)
        self._history.add(booking)
        return booking

    def list_at(self, origin: str) -> None:
        since = now()
        status, answer = self.ask(origin, "/v1/shows", self._bed.operator.credential)
        if status == 200:
            self._listed(since, origin, [(show["title"], show["id"]) for show in answer])

    def list_by_command(self) -> None:
        """A list that says that it is old, or lacks something, claims nothing."""
        since = now()
        status, said = self._bed.command("shows")
        if status == 0 and "last knew" not in said and "lacks the shows" not in said:
            rows = re.findall(r"^(\w+) +\d+ .* (\w{64})$", said, re.MULTILINE)
            self._listed(since, "command", rows)

    def show(self, site: str, sale: Sale | Booking) -> Join:
        since = now()
        address = self._bed.operator.cluster.sites[site].url.removeprefix("wss://")
        dial = _dial(address, self._tickets[sale.ticket], self._bed.operator.tls)
        verdict, said = asyncio.run(dial)
        join = Join(since, now(), site, sale.ticket, verdict, said)
        self._history.add(join)
        return join

    def revoke(self, viewer: str, title: str = "") -> Command:
        scope = ["--show", title] if title else []
        return self._run("revoke", viewer, title, "--viewer", viewer, *scope)

    def propose(self, member: str, viewer: str) -> None:
        """Revokes by the command's own calls, which need no JVM, but tries only one member.

        That member is sent the change even if it is cut off, so many outcomes are unknown.
        """
        token, key = self._bed.operator.credential, hashlib.sha256(viewer.encode()).hexdigest()
        revocation = json.dumps({"is": "revocation", "keys": [key]}).encode()
        change = {
            "id": random.getrandbits(63), "after": self._committed, "part": "access",
            "bytes": base64.b64encode(revocation).decode(),
        }
        since = now()
        status, answer = self.ask(member, PROPOSE, token, {"change": change, "hops": 1})
        if status == 200 and answer["index"] and not answer["refused"]:
            self._committed = max(self._committed, answer["index"])
            commit = {"index": answer["index"], "shows": []}
            late = [site for site in SITES if self.ask(site, CONFIRM, token, commit)[0] != 200]
            answer = "\n".join([f"Revoked {viewer}", *(f"not confirmed by {s}" for s in late)])
        elif status == 200:  # too old to be applied, as after a rebuild
            found, position = self.ask(member, READ, token, {"hops": 1})
            self._committed = position["index"] if found == 200 else self._committed
        self._history.add(Command(since, now(), "propose", viewer, "", "", status, str(answer)))

    def publish(self, title: str, seed: int, show: str = "", seconds: int = 1) -> Command:
        """`show` is the version's id. Without it the command must succeed, and print that."""
        words = title, "--seed", str(seed), "--seconds", str(seconds)
        return self._run("publish", "", title, *words, show=show)

    def unpublish(self, title: str) -> Command:
        return self._run("unpublish", "", title, title)

    def _run(self, verb: str, viewer: str, title: str, *words: str, show: str = "") -> Command:
        since = now()
        status, said = self._bed.command(verb, *words)
        if verb == "publish" and not show:
            show = printed_id(said)
        command = Command(since, now(), verb, viewer, title, show, status, said)
        self._history.add(command)
        return command

    def _listed(self, since: int, source: str, rows: list[tuple[str, str]]) -> None:
        shows = {title: [show for name, show in rows if name == title] for title, _ in rows}
        self._history.add(Listing(since, now(), source, shows))

    def ask(
        self, node: str, path: str, token: str, body: object = None, method: str = ""
    ) -> tuple[int, Any]:
        try:
            status, answer = self._bed.operator.request(node, path, token, body, PATIENCE_S, method)
        except (OSError, http.client.HTTPException) as error:
            return NO_ANSWER, str(error)
        return status, json.loads(answer) if status == 200 else answer.decode().strip()


def printed_id(said: str) -> str:
    if not (found := re.search(r"^\w{64}$", said, re.MULTILINE)):
        raise OSError(f"publish printed no id: {said}")
    return found[0]


def _read_goodbye(fields: wire.Reader) -> tuple[str, str]:
    """Only a viewer whose ticket is good hears that another of its connections has won."""
    reason, winner = fields.numbers("BQ")
    if reason in (wire.BAD_TICKET, wire.UNKNOWN_SHOW):
        return REFUSED, fields.text()
    lost = reason in (wire.SUPERSEDED, wire.IDLE) and winner
    return ADMITTED if lost else NO_VERDICT, fields.text()


async def _dial(address: str, ticket: str, tls: ssl.SSLContext) -> tuple[str, str]:
    answers: asyncio.Queue[tuple[str, str]] = asyncio.Queue()

    def take(message: bytes) -> None:
        if message[0] == WELCOME:
            answers.put_nowait((ADMITTED, ""))
        elif message[0] == GOODBYE:
            answers.put_nowait(_read_goodbye(wire.Reader(message[1:])))

    paused, link = wire.Playhead(1, 0, -1, 0), wire.Link(10_000, 1, 0)
    hello = wire.hello(now(), random.getrandbits(64), wire.NEWCOMER, paused, link, buffer=5)
    socket = WebSocket(
        address, f"/v1/play?ticket={ticket}&hello={hello}", take,
        lambda: answers.put_nowait((NO_VERDICT, "closed")),
    )
    host, port = address.split(":")
    with suppress(OSError):
        async with asyncio.timeout(PATIENCE_S):
            try:
                loop = asyncio.get_running_loop()
                await loop.create_connection(lambda: socket, host, int(port), ssl=tls)
                return await answers.get()
            finally:
                socket.abort()
                await asyncio.sleep(0.001)
    return NO_VERDICT, "no answer"
