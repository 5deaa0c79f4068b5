"""Concurrent clients that buy, join, revoke, publish and unpublish until they are stopped."""

import itertools
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial

from conformance.cluster import ORIGINS, REGISTRARS
from conformance.history.clients import Clients
from conformance.history.events import Sale
from conformance.history.linear import LASTING
from conformance.history.service import REGULAR
from conformance.history.testbed import SITES

PASSING = ["matinee", "encore"]
SEEDS = [1, 2]  # few, so that unpublished versions often return
REVOCATIONS_A_VIEWER = 2  # few, since a later one would hide the loss of an earlier one
BUYER = "buyer"  # of the passing titles; never revoked


class Workload:
    def __init__(self, clients: Clients, seed: int, ids: dict[tuple[str, int], str]) -> None:
        self._clients = clients
        self._random = random.Random(seed)
        self._ids = ids
        self._turns = itertools.count()
        self._briefs = itertools.count()
        self._viewer = "viewer0"
        self._telling: list[Sale] = []
        self._stopped = threading.Event()
        self._threads = ThreadPoolExecutor(64)
        self._tasks: list[Future[object]] = []

    def start_customers(self) -> None:
        for origin in ORIGINS:
            self.repeat(0.2, partial(self._clients.sell, origin, REGULAR, LASTING[0]))
            self.repeat(0.3, partial(self._buy, origin))
        for site in SITES:  # a name for each, since one viewer's connections displace each other
            regular = self._clients.sell(ORIGINS[0], f"{REGULAR} at {site}", LASTING[0])
            self.repeat(0.5, partial(self._clients.show, site, regular))
            self.repeat(0.25, partial(self._join, site))

    def start_operators(self) -> None:
        for change in self.revoke, self.revoke, self.change_title, self.change_title:
            self.repeat(2, change)
        self.repeat(12, self._clients.list_by_command)
        self.start_proposers()

    def start_proposers(self) -> None:
        """Sites confirm their changes, which bounds how old a site's later answers may be."""
        for member in REGISTRARS:
            self.repeat(1, partial(self._propose, member))

    def stop(self) -> None:
        self._stopped.set()
        while self._tasks:
            self._tasks.pop(0).result()
        self._stopped.clear()

    def revoke(self) -> None:
        """Buys just before and just after, since those tickets tell the most."""
        viewer = self._viewer = f"viewer{next(self._turns) // REVOCATIONS_A_VIEWER}"
        for title in LASTING:
            self._later(self._buy_telling, self._random.choice(ORIGINS), viewer, title)
        self._clients.revoke(viewer, self._random.choice(["", "", "", *LASTING]))
        self._probe(viewer, LASTING[0])

    def change_title(self) -> None:
        title, seed = self._random.choice(PASSING), self._random.choice(SEEDS)
        if self._random.random() < 0.6:
            self._clients.publish(title, seed, self._ids[title, seed])
        else:
            self._clients.unpublish(title)
        self._probe(BUYER, title)

    def show_telling_tickets(self) -> None:
        """Also the last ticket of each version of a passing title."""
        versions = {sale.show: sale for sale in self._clients.sold if sale.title in PASSING}
        sales = [sale for sale in self._telling if sale.title in LASTING] + [*versions.values()]
        with ThreadPoolExecutor(4) as threads:
            sites = self._random.choices(SITES, k=len(sales))
            list(threads.map(self._clients.show, sites, sales))

    def _propose(self, member: str) -> None:
        viewer = f"brief{next(self._briefs)}"
        self._later(self._buy_telling, self._random.choice(ORIGINS), viewer, LASTING[0])
        time.sleep(self._random.uniform(0, 0.2))
        self._clients.propose(member, viewer)
        self._later(self._buy_telling, self._random.choice(ORIGINS), viewer, LASTING[0])

    def _probe(self, viewer: str, title: str) -> None:
        earlier = [s for s in self._clients.sold if (s.viewer, s.title) == (viewer, title)]
        for site, sale in itertools.product(SITES, earlier[:1] + earlier[1:][-2:]):
            self._later(self._clients.show, site, sale)
        for origin in ORIGINS:
            self._later(self._buy_telling, origin, viewer, title)

    def _buy_telling(self, origin: str, viewer: str, title: str) -> None:
        if (sale := self._clients.sell(origin, viewer, title)).status == 200:
            self._telling.append(sale)
            self._clients.show(self._random.choice(SITES), sale)

    def _buy(self, origin: str) -> None:
        if self._random.random() < 0.15:
            self._clients.list_at(origin)
        else:
            title = self._random.choice(LASTING + PASSING)
            self._clients.sell(origin, self._viewer if title in LASTING else BUYER, title)

    def _join(self, site: str) -> None:
        sales = [sale for sale in self._clients.sold if REGULAR not in sale.viewer]
        if sales:
            reach = self._random.choice([10, 50, len(sales)])
            self._clients.show(site, self._random.choice(sales[-reach:]))

    def _later(self, act: Callable[..., object], *arguments: object) -> None:
        self._tasks.append(self._threads.submit(act, *arguments))

    def repeat(self, rest_s: float, act: Callable[[], object]) -> None:
        def loop() -> None:
            while not self._stopped.wait(self._random.uniform(0.5, 1.5) * rest_s):
                act()

        self._later(loop)
