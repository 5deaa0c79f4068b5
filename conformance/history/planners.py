"""Concurrent operators who schedule and cancel showings and change the map, and their audience."""

import base64
import gzip
import itertools
import json
import random
import re
import time
from functools import partial

from conformance.cluster import ORIGINS
from conformance.history.events import FOUNDING, Booking, MapApplied, MapSeen
from conformance.history.linear import LASTING
from conformance.history.service import REGULAR
from conformance.history.testbed import NODES, SITES
from conformance.history.trial import Trial
from conformance.record import now

VERBS = ["schedule", "schedule", "cancel", "find", "sell", "sell"]
CHANGES_A_NAME = 4  # few, since a later one would hide the loss of an earlier one
STARTS_IN_S = 60  # so its lobby is open


class Planners:
    def __init__(self, trial: Trial) -> None:
        self._trial = trial
        self._random = random.Random(trial.random.random())
        self._changes = itertools.count()
        self._names = 1
        self._sold: dict[int, Booking] = {}  # a ticket of each start
        self._marks = itertools.count(1000)
        self._version = 0
        trial.workload.start_proposers()
        for origin in ORIGINS:
            trial.workload.repeat(1, partial(trial.clients.sell, origin, REGULAR, LASTING[0]))
        for origin in ORIGINS * 2:
            trial.workload.repeat(0.2, partial(self._book, origin))
        for site in SITES:
            trial.workload.repeat(0.25, partial(self._join, site))
            trial.workload.repeat(1, self._apply_map)
        for node in NODES:
            trial.workload.repeat(0.5, partial(self._see_map, node))

    def settle(self) -> None:
        """Reads the final state, once the load has stopped."""
        clients = self._trial.clients
        for number in range(self._names):
            clients.book(self._random.choice(ORIGINS), "find", f"gala{number}")
        for sale in self._sold.values():
            clients.show(self._random.choice(SITES), sale)
        self._trial.wait_for(
            "all have the last map", lambda: set(map(self._see_map, NODES)) == {self._version}
        )

    def _book(self, origin: str) -> None:
        verb, start_ms = self._random.choice(VERBS), 0
        number = max(0, self._names - self._random.choice([1, 1, 2, 3]))
        if verb in ("schedule", "cancel"):
            change = next(self._changes)
            number = change // CHANGES_A_NAME
            self._names = max(self._names, number + 1)
            if verb == "schedule":
                start_ms = int(time.time() + STARTS_IN_S) * 1000 + change % 1000
        booking = self._trial.clients.book(origin, verb, f"gala{number}", start_ms)
        if (verb, booking.status) == ("sell", 200):
            self._sold[booking.start_ms] = booking

    def _join(self, site: str) -> None:
        if sales := list(self._sold.values()):
            reach = self._random.choice([2, 6, len(sales)])
            self._trial.clients.show(site, self._random.choice(sales[-reach:]))

    def _apply_map(self) -> None:
        """The nodes' own file never changes, so they can learn of the edit only from the log."""
        bed, mark, version = self._trial.bed, next(self._marks), max(self._version, FOUNDING)
        edit = json.loads(bed.file.read_text()) | {"map_version": version}
        edit["sites"][0]["max_guests"] = mark
        file = bed.file.with_name(f"map{mark}.yaml")
        file.write_text("".join(f"{key}: {json.dumps(value)}\n" for key, value in edit.items()))
        since = now()
        status, said = bed.command("map apply", file=file)
        self._trial.history.add(MapApplied(since, now(), version + 1, mark, status, said))

    def _see_map(self, node: str) -> int | None:
        bed, since = self._trial.bed, now()
        ready = bed.is_ready(node)
        status, answer = self._trial.clients.ask(node, "/v1/map/in-force", bed.operator.credential)
        if status != 200:
            return None
        text = gzip.decompress(base64.b64decode(answer["packed"])).decode()
        mark = int(found[1]) if (found := re.search(r"max_guests: (\d+)", text)) else 0
        seen = MapSeen(since, now(), node, ready, answer["version"], mark)
        self._trial.history.add(seen)
        self._version = max(self._version, seen.version)
        return seen.version
