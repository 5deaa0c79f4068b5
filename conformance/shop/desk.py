"""The shop, the operator and the holders of tickets. Each call adds to the ledger."""

import base64
import csv
import http.client
import itertools
import json
import random
import re
import threading
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from datetime import UTC, datetime
from typing import Any
from urllib.parse import unquote

from conformance.cluster import ORIGINS
from conformance.history.testbed import Testbed
from conformance.record import SECOND, now
from conformance.shop import doors, films
from conformance.shop.doors import Answer, Caller
from conformance.shop.events import (
    COMMITTED, SERVED, UNKNOWN, Change, Ledger, Report, Sale, Step, Use,
)

Door = Callable[[Caller], Answer]
RECOVERY_S = 60
NO_ANSWER = 0


@dataclass
class Holder:
    """`tokens` has the ticket, and any pass and signed path that it has got."""

    sale: Sale
    tokens: dict[str, str] = field(default_factory=dict)


class Desk:
    def __init__(self, bed: Testbed, ledger: Ledger, seed: int) -> None:
        self.bed = bed
        self.ledger = ledger
        self.random = random.Random(seed)
        self.ids: dict[str, str] = {}
        self.holders: list[Holder] = []
        self.site_doors: list[Door] = list(doors.AT_SITES)
        self.origin_doors: list[Door] = list(doors.AT_ORIGINS)
        self._numbers = itertools.count(1)
        self._closed = threading.Event()
        self._threads: list[threading.Thread] = []

    def note(self, what: str, held: bool = True, said: str = "") -> None:
        self.ledger.add(Step(now(), now(), what, held, said))

    def wait_for(self, what: str, holds: Callable[[], object], within_s: int = RECOVERY_S) -> None:
        since = now()
        while not (held := bool(holds())) and now() - since < within_s * SECOND:
            time.sleep(0.25)
        said = "" if held else self.bed.command("status")[1]
        self.ledger.add(Step(since, now(), what, held, said))
        if not held:
            raise TimeoutError(what)

    def operate(self, expected: int, verb: str, *words: str) -> str:
        since = now()
        status, said = self.bed.command(verb, *words)
        what = f"{verb} {' '.join(words)} exits with {expected}"
        self.ledger.add(Step(since, now(), what, status == expected, f"{status}: {said}"))
        return said

    def ask(self, credential: str, path: str, body: object = None) -> tuple[int, Any]:
        """At any origin, as a shop behind a balancer would."""
        token = (self.bed.folder / "keys/operator" / credential).read_text().strip()
        origin = self.random.choice(self._running("origin") or ORIGINS)
        try:
            status, answer = self.bed.operator.request(origin, path, token, body, 15)
        except (OSError, http.client.HTTPException) as error:
            return NO_ANSWER, str(error)
        return status, json.loads(answer) if status < 300 else answer.decode().strip()

    def sell(self, viewer: str, title: str, ends_in_s: int = 0, **terms: Any) -> Holder:
        """Asks until an origin sells. The ledger gets the terms that were ordered."""
        since, ends = now(), 0
        sold: list[str] = []
        if ends_in_s:
            at = int(time.time()) + ends_in_s
            ends = now() + int((at - time.time()) * SECOND)
            terms["ends"] = datetime.fromtimestamp(at, UTC).isoformat()
        order = {"show": title, "viewers": [viewer], **terms}
        while not sold:
            status, answer = self.ask("tickets-token", "/v1/tickets", order)
            if status == 200:
                sold = answer["tickets"]
            elif status not in (NO_ANSWER, 503) or now() - since > RECOVERY_S * SECOND:
                self.note(f"a sale to {viewer}", False, f"{status} {answer}")
                raise TimeoutError(viewer)
            else:
                time.sleep(0.25)
        key = json.loads(base64.urlsafe_b64decode(sold[0].split(".")[0] + "=="))["kid"]
        sale = Sale(
            since, now(), next(self._numbers), viewer, terms.get("order", ""),
            [self.ids[name] for name in [title, *terms.get("cameras", [])]],
            terms.get("from_s", 0), terms.get("until_s", 0), ends, terms.get("countries", []), key,
        )
        self.ledger.add(sale)
        return Holder(sale, {"ticket": sold[0]})

    def enrol(self, *holders: Holder) -> None:
        """Each gets its passes and a signed path, saves a trace, and then keeps knocking."""

        def equip(holder: Holder) -> None:
            site, origin = (self.random.choice(self._running(kind)) for kind in ("s", "origin"))
            wanted: dict[str, tuple[Door, str]] = {"pass": (Caller.get_pass, site)}
            if self.origin_doors:
                wanted |= {"plain pass": (Caller.master, origin), "path": (Caller.segment, origin)}
            for form, (door, node) in wanted.items():
                if token := self.use(holder, "ticket", door, node, plainly=True).token:
                    holder.tokens[form] = token
            self.use(holder, "ticket", Caller.upload, site, plainly=True)

        with ThreadPoolExecutor(16) as threads:
            list(threads.map(equip, holders))
        self.holders += holders

    def use(
        self, holder: Holder, form: str, door: Door, node: str, plainly: bool = False
    ) -> Answer:
        """Unless `plainly`, with any camera, often from abroad, and often outside the range."""
        sale, cluster, draw = holder.sale, self.bed.operator.cluster, self.random
        camera, country, second = 0, "NO", sale.from_s + 4
        if not plainly:
            has_camera = door not in (Caller.captions, Caller.signed)
            camera = draw.randrange(len(sale.shows)) * has_camera
            country = draw.choice(["NO", "NO", "NO", "US", ""])
            edge = draw.choice([sale.from_s, sale.from_s + 8, sale.until_s or 30])
            second = min(films.SECONDS - 4, max(0, edge + draw.randint(-9, 6)))
        site = cluster.sites.get(node)
        address = site.url.removeprefix("wss://") if site else cluster.addresses[node]
        since = now()
        answer = door(
            Caller(self.bed.operator.tls, address, country, holder.tokens[form], camera, second)
        )
        inside = sale.from_s + 4 <= second < (sale.until_s or films.SECONDS) - 4
        asks_a_second = door in (Caller.play, Caller.thumbnail, Caller.segment)
        if answer.verdict == SERVED or inside or not asks_a_second:
            self.ledger.add(Use(
                since, now(), sale.ticket, form, door.__name__, node, camera, country,
                answer.verdict, answer.seconds, answer.said,
            ))
        return answer

    def sweep(self, holders: Iterable[Holder] | None = None) -> None:
        """Each form of each ticket, at a door of every node that runs."""
        tries = [
            (holder, form, self.random.choice(offered), node)
            for holder in (self.holders if holders is None else holders) for form in holder.tokens
            for node in self._running("s") + self._running("origin")
            if (offered := self._doors(form, node))
        ]
        with ThreadPoolExecutor(12) as threads:
            list(threads.map(lambda one: self.use(*one), tries))

    def open(self) -> None:
        """Holders knock, and the shop reads its reports, until `close`."""
        for work, pause_s in [(self._knock, 0.12)] * 4 + [(self.list_viewings, 2)]:
            self._threads.append(threading.Thread(target=self._repeat, args=(work, pause_s)))
            self._threads[-1].start()

    def close(self) -> None:
        self._closed.set()
        for thread in self._threads:
            thread.join()

    def refund(self, order: str = "", viewer: str = "", title: str = "") -> None:
        fields = {"order": order, "viewer": viewer, "show": title}
        body = {name: value for name, value in fields.items() if value}
        since = now()
        status, answer = self.ask("tickets-token", "/v1/refunds", body)
        committed = status in (200, 202)
        self._changed(Change(
            since, now(), "refund" if order else "revoke", order or viewer, self.ids.get(title, ""),
            COMMITTED if committed else UNKNOWN,
            self._named(" ".join(answer["in_doubt"])) if committed else [], f"{status} {answer}",
        ))

    def revoke(self, viewer: str, title: str = "") -> None:
        scope = ["--show", title] if title else []
        self._change("revoke", viewer, title, "revoke", "--viewer", viewer, *scope)

    def unpublish(self, title: str) -> None:
        self._change("unpublish", "", title, "unpublish", self.ids[title])

    def keep(self, title: str, *words: str) -> None:
        self._change("publish", "", title, "publish", self.ids[title], "--keep", *words)

    def delete(self, viewer: str) -> None:
        self._change("delete", viewer, "", "traces delete", "--viewer", viewer)

    def drop_key(self, key: str) -> None:
        """As after a leak."""
        self.operate(0, "keys rotate-tickets", "--after-s", "0")
        title = next(iter(self.ids))
        self.wait_for("all sign with the new key", lambda: key not in {
            self.sell("buyer", title).sale.key for _ in range(8)
        })
        self._change("retire", key, "", "keys retire-tickets", "--idle-s", "0")

    def list_viewings(self) -> None:
        since = now()
        if (self.bed.folder / "keys/operator/reports-token").exists():
            status, answer = self.ask("reports-token", "/v1/viewings")
            if status == 200:
                viewers = {viewing["viewer"] for viewing in answer["viewings"]}
                self.ledger.add(Report(since, now(), "viewings", sorted(viewers)))

    def export(self) -> None:
        since, folder = now(), self.bed.folder / f"export{next(self._numbers)}"
        self.operate(0, "traces export", "--out", str(folder))
        if (folder / "chunks.csv").exists():
            rows = csv.DictReader((folder / "chunks.csv").read_text().splitlines())
            viewers = {unquote(row["viewer"]) for row in rows}
            self.ledger.add(Report(since, now(), "export", sorted(viewers)))

    def heat(self, title: str) -> int | None:
        """How many of the show's first 12 s have a map."""
        status, answer = self.ask("reports-token", f"/v1/shows/{self.ids[title]}/heat?until_s=12")
        return len(answer["maps"]) if status == 200 else None

    def _change(self, verb: str, target: str, title: str, *command: str) -> None:
        since = now()
        status, said = self.bed.command(*command)
        late = [name for line in said.splitlines() if "not confirm" in line.lower()
                for name in self._named(said[said.index(line):])]
        self._changed(Change(
            since, now(), verb, target, self.ids.get(title, ""),
            COMMITTED if status == 0 or status == 3 and late else UNKNOWN, late, f"{status} {said}",
        ))

    def _changed(self, change: Change) -> None:
        """Those whom it concerns try at once."""
        self.ledger.add(change)
        self.sweep([
            holder for holder in self.holders if change.target in
            (holder.sale.viewer, holder.sale.order or None, holder.sale.key)
            or not change.target and change.show in holder.sale.shows
        ])

    def _named(self, text: str) -> list[str]:
        words = re.findall(r"\w+", text)
        return [node for node in self.bed.operator.cluster.addresses if node in words]

    def _running(self, kind: str) -> list[str]:
        return [node for node in list(self.bed.running) if node.startswith(kind)]

    def _doors(self, form: str, node: str) -> list[Door]:
        if form == "path":
            return [Caller.signed] * (node in ORIGINS)
        return self.origin_doors if node in ORIGINS else self.site_doors

    def _knock(self) -> None:
        nodes = self._running("s") + self._running("origin")
        if nodes and self.holders:
            holder, node = self.random.choice(self.holders), self.random.choice(nodes)
            form = self.random.choice(list(holder.tokens))
            if offered := self._doors(form, node):
                self.use(holder, form, self.random.choice(offered), node)

    def _repeat(self, work: Callable[[], None], pause_s: float) -> None:
        try:
            while not self._closed.wait(pause_s):
                work()
        except Exception as error:
            self.note("a client runs to the end", False, repr(error))
            raise
