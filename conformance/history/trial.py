"""One run's cluster, clients and history, and the moves that all stories share."""

import random
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from conformance.cluster import ORIGINS, REGISTRARS
from conformance.history.clients import Clients, printed_id
from conformance.history.events import NO_VERDICT, History, Outage, Sale, Step
from conformance.history.linear import LASTING
from conformance.history.testbed import FOLLOWERS, NODES, OPERATOR, SITES, Testbed
from conformance.history.workload import BUYER, PASSING, SEEDS, Workload
from conformance.record import SECOND, now

RECOVERY_S = 60
CLOCK_ERRORS_S = [0, -72_000, -600, -5, 5, 600, 72_000]  # certificates begin a day before the run


class Trial:
    def __init__(self, lumen: Path, folder: Path, seed: int) -> None:
        self.bed = Testbed(lumen, folder)
        self.random = random.Random(seed)
        self.history = History(folder / "history.jsonl")
        self.clients = Clients(self.bed, self.history)
        self.ids: dict[tuple[str, int], str] = {}
        self.workload = Workload(self.clients, seed, self.ids)
        self.plans = False  # whether the load changes showings and the map, in place of shows

    def found(self, nodes: list[str], show_s: int) -> None:
        """Starts the cluster. A cluster file elsewhere yields the ids of the versions to come."""
        self.bed.start(*nodes)
        scratch = Testbed(self.bed.lumen, self.bed.folder / "scratch")
        for title, seed in ((title, seed) for title in PASSING for seed in SEEDS):
            _, said = scratch.command("publish", title, "--seed", str(seed), "--seconds", "1")
            self.ids[title, seed] = printed_id(said)
        self.bed.operator.await_ready(nodes)
        self.bed.speed_up_commands()
        show = self.clients.publish(LASTING[0], 1, seconds=show_s).show
        manifest = self.bed.folder / "judged" / show / "manifest"
        manifest.parent.mkdir(parents=True)
        manifest.write_bytes(self.bed.operator.call(ORIGINS[0], f"/v1/shows/{show}/manifest"))
        self.clients.publish(LASTING[1], 1)

    def note(self, what: str, held: bool = True, said: str = "") -> None:
        self.history.add(Step(now(), now(), what, held, said))

    def wait_for(self, what: str, holds: Callable[[], bool]) -> None:
        since = now()
        while not (held := holds()) and now() - since < RECOVERY_S * SECOND:
            time.sleep(0.2)
        self.history.add(Step(since, now(), what, held, "" if held else self.status()))
        if not held:
            raise TimeoutError(what)

    def status(self) -> str:
        return self.bed.command("status")[1]

    def operate(self, expected: int, verb: str, *words: str) -> str:
        status, said = self.bed.command(verb, *words)
        self.note(f"{verb} exits with {expected}", status == expected, f"{status}: {said}")
        return said

    def members(self) -> list[str]:
        """The leader first."""
        self.wait_for("a member leads", lambda: sum(map(self.bed.leads, REGISTRARS)) == 1)
        others = self.random.sample(REGISTRARS, 3)
        return sorted(others, key=lambda member: not self.bed.leads(member))

    def skew_clocks(self) -> None:
        """A bucket would refuse the requests, and an origin a showing that seems to be over."""
        if self.bed.has_bucket or self.plans:
            return
        offsets = {name: self.random.choice(CLOCK_ERRORS_S) for name in [*NODES, OPERATOR]}
        for name, offset_s in offsets.items():
            self.bed.set_clock(name, offset_s)
        self.note(f"clocks {offsets}")

    def harm(self, how: str, *nodes: str) -> None:
        self.note(f"{how} {' '.join(nodes)}")
        near, far = list(nodes), [node for node in NODES if node not in nodes]
        losses: dict[str, Callable[[str], None]] = {
            "wipe": self.bed.wipe, "roll back": self.bed.roll_back, "put back": self.bed.put_back,
            "set aside": self.bed.set_aside, "image": self.bed.restore_image,
            "kill": lambda _: None,
        }
        if how == "pause":
            self.bed.signal(signal.SIGSTOP, *nodes)
        elif how in losses:
            self.bed.kill(*nodes)
            for node in nodes:
                losses[how](node)
        elif how in ("cut", "unplug"):  # the operator still reaches a node that is only cut
            far += [OPERATOR] * (how == "unplug")
            self.bed.cut(near, far)
            self.bed.cut(far, near)
        else:
            senders, receivers = (near, far) if how.startswith("mute") else (far, near)
            self.bed.cut(senders, receivers, dials_only=how.endswith("dials"))

    def revive(self) -> None:
        if dropped := self.bed.mend():
            self.note(f"mend, after {dropped} dropped packets")
        self.bed.signal(signal.SIGCONT, *self.bed.running)
        self.bed.start(*(node for node in NODES if node not in self.bed.running))

    def recover(self) -> None:
        self.revive()
        self.wait_for("all are ready", lambda: all(map(self.bed.is_ready, self.bed.running)))
        self.wait_for("every origin sells", lambda: all(
            self.clients.sell(origin, BUYER, LASTING[0]).status == 200 for origin in ORIGINS
        ))

    def await_verdicts(self, sale: Sale) -> None:
        self.wait_for("every site judges the ticket", lambda: all(
            self.clients.show(site, sale).verdict != NO_VERDICT for site in SITES
        ))

    @contextmanager
    def outage(self, what: str, members_down: int, *harmed: str) -> Iterator[None]:
        since = now()
        yield
        well = [node for node in FOLLOWERS if node not in harmed]
        self.history.add(Outage(since, now(), what, members_down, well))

    def settle(self) -> None:
        """Once every site has confirmed one more change, its answers are the final state."""
        self.workload.stop()
        last = self.clients.revoke("nobody")
        self.note("the last revocation reaches all", last.status == 0, last.said)
        self.workload.show_telling_tickets()
        self.clients.list_by_command()
        for title in LASTING + PASSING:
            for origin, site in zip(ORIGINS, SITES):
                is_clear = partial(self._is_clear, title, origin, site)
                self.wait_for(f"{title} plays or is gone", is_clear)

    def _is_clear(self, title: str, origin: str, site: str) -> bool:
        sale = self.clients.sell(origin, BUYER, title)
        if sale.status != 200:
            return sale.status == 404
        operator, index = self.bed.operator, f"/v1/shows/{sale.show}/0/index"
        whole = operator.request(origin, index, operator.credential)[0] == 200
        return whole and self.clients.show(site, sale).verdict != NO_VERDICT
