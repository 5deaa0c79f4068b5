"""Applies a plan's faults to a deployment, each in a thread of its own."""

import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from conformance.campaign.deployment import Deployment
from conformance.campaign.plan import NODES, Fault, Plan
from conformance.client.operator import Operator
from conformance.cluster import ORIGINS, STORES
from conformance.machines.machine import Machine
from conformance.machines.network import VIEWERS
from conformance.record import Drained, Event, Operated, now

REPUBLISH_AFTER_S = 5  # until then an origin with an empty disk says that it has no such show


class Faults:
    """`log` takes a line for each start and end of a fault."""

    def __init__(
        self, deployment: Deployment, operator: Operator, plan: Plan, log: Callable[[str], object]
    ) -> None:
        self.outcomes: list[Event] = []
        self._deployment = deployment
        self._operator = operator
        self._plan = plan
        self._log = log
        self._replaced: set[str] = set()

    def apply(self) -> None:
        with ThreadPoolExecutor(len(self._plan.faults) + 1) as threads:
            list(threads.map(self._apply, self._plan.faults))

    def _apply(self, fault: Fault) -> None:
        time.sleep(fault.at_s)
        if losers := {*fault.old, *fault.empty} & set(STORES):
            # Nothing is promised of a second disk that goes before the first has caught up.
            self._operator.await_ready(sorted(self._replaced - losers), patience_s=0)
            self._replaced = losers
        self._log(f"t={now()} begins {fault}\n")
        machines = [self._deployment.machines[node] for node in fault.nodes]
        until = time.monotonic() + fault.for_s

        def hold() -> None:
            time.sleep(max(0, until - time.monotonic()))

        getattr(self, f"_{fault.do}")(fault, machines, hold)
        self._log(f"t={now()} ended  {fault}\n")

    def _power_cut(self, fault: Fault, machines: list[Machine], hold: Callable[[], None]) -> None:
        _signal(machines, signal.SIGSTOP)  # so that all stop at one instant, and see no disk error
        for machine in machines:
            machine.disk.lose_power()
        self._crash(fault, machines, hold)

    def _crash(self, fault: Fault, machines: list[Machine], hold: Callable[[], None]) -> None:
        _signal(machines, signal.SIGSTOP)
        for machine in machines:
            machine.halt()
            if any(machine.name in other.old for other in self._plan.faults):
                machine.disk.keep_first_copy()
            if machine.name in fault.old:
                machine.disk.restore_copy()
            if machine.name in fault.empty:
                machine.disk.erase()
        hold()
        for machine in machines:
            machine.boot()
            if machine.name in fault.rotten:
                self._rot(fault, [machine], hold)
            self._deployment.start(machine.name)
        for origin in set(fault.empty) & set(ORIGINS):
            time.sleep(REPUBLISH_AFTER_S)
            self._deployment.publish("--origin", origin)

    def _kill(self, _fault: Fault, machines: list[Machine], hold: Callable[[], None]) -> None:
        for machine in machines:
            machine.kill()
        hold()
        for machine in machines:
            self._deployment.start(machine.name)

    def _restart(self, fault: Fault, _machines: list[Machine], hold: Callable[[], None]) -> None:
        for node in fault.nodes:
            self._deployment.stop(node)
        hold()
        for node in fault.nodes:
            self._deployment.start(node)

    def _pause(self, _fault: Fault, machines: list[Machine], hold: Callable[[], None]) -> None:
        _signal(machines, signal.SIGSTOP)
        hold()
        _signal(machines, signal.SIGCONT)

    def _cut(self, fault: Fault, _machines: list[Machine], hold: Callable[[], None]) -> None:
        peers = fault.peers or [name for name in [*NODES, VIEWERS] if name not in fault.nodes]
        senders, receivers = (peers, fault.nodes) if fault.do == "deafen" else (fault.nodes, peers)
        with self._deployment.network.cut(senders, receivers, one_way=fault.do != "cut"):
            hold()

    _mute = _deafen = _cut

    def _step_clock(self, fault: Fault, machines: list[Machine], hold: Callable[[], None]) -> None:
        for machine in machines:
            machine.step_wall_clock(fault.by_s)
        hold()
        for machine in machines:
            machine.step_wall_clock(0)

    def _rot(self, _fault: Fault, machines: list[Machine], _hold: Callable[[], None]) -> None:
        for machine in machines:
            if not machine.disk.rot():
                raise OSError(f"{machine.name} had no file that could rot")

    def _fill(self, _fault: Fault, machines: list[Machine], hold: Callable[[], None]) -> None:
        fillers = [machine.disk.fill() for machine in machines]
        hold()
        for filler in fillers:
            filler.unlink()

    def _ignore_fsync(
        self, _fault: Fault, machines: list[Machine], hold: Callable[[], None]
    ) -> None:
        for machine in machines:
            machine.ignore_fsync(True)
        hold()
        for machine in machines:
            machine.ignore_fsync(False)

    def _drain(self, fault: Fault, _machines: list[Machine], hold: Callable[[], None]) -> None:
        """`lumen drain` would also wait for the viewers that break the rules, and never leave."""
        for site in fault.nodes:
            self._operator.call(site, "/v1/drain", {})
        since = now()
        hold()
        for site in fault.nodes:
            self.outcomes.append(Drained(now(), site, since))
            self._deployment.lumen("drain", str(self._deployment.file), site, "--undo")

    def _lumen(self, fault: Fault, _machines: list[Machine], _hold: Callable[[], None]) -> None:
        file = str(self._deployment.file)
        trouble = ""
        began = time.monotonic()
        try:
            self._deployment.lumen(*(word.replace("CLUSTER", file) for word in fault.arguments))
            if 0 < fault.for_s < (took_s := time.monotonic() - began):
                trouble = f"it took {took_s:.1f} s, and may take {fault.for_s} s"
        except OSError as error:
            trouble = str(error)
        self.outcomes.append(Operated(now(), " ".join(["lumen", *fault.arguments]), trouble))


def _signal(machines: list[Machine], number: signal.Signals) -> None:
    for machine in machines:
        machine.signal(number)
