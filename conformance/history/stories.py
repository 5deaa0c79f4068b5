"""The runs. Each starts a cluster, harms it under load, and lets it settle."""

import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from pathlib import Path

from conformance.cluster import ORIGINS, REGISTRARS, STORES
from conformance.history.events import ADMITTED, REFUSED, Command
from conformance.history.linear import LASTING
from conformance.history.planners import Planners
from conformance.history.testbed import FOLLOWERS, NODES, SITES, Testbed
from conformance.history.trial import Trial
from conformance.history.viewers import Viewers
from conformance.history.workload import BUYER, PASSING
from conformance.record import SECOND, Recorder

LOSSES = ["wipe", "roll back"]
RESTORES = ["roll back", "image"]
STOPS = ["kill", "pause", "cut", "unplug"]
ONE_WAY = ["mute", "deafen", "mute dials", "deafen dials"]
SHOW_S = 240


@contextmanager
def _under_load(trial: Trial, watched: bool = True) -> Iterator[None]:
    trial.skew_clocks()
    trial.found(NODES, SHOW_S if watched else 1)
    viewers = Viewers(trial.bed.file) if watched else None
    planners = Planners(trial) if trial.plans else None
    if not planners:
        trial.workload.start_customers()
        trial.workload.start_operators()
    time.sleep(3)
    for node in NODES:
        trial.bed.back_up(node)
    yield
    if viewers:
        viewers.leave()
    trial.settle()
    if planners:
        planners.settle()


def one_down(trial: Trial) -> None:
    """Each kind of harm comes to one member, mostly the leader."""
    with _under_load(trial):
        for how in trial.random.sample(STOPS + LOSSES + ONE_WAY, 10):
            place = trial.random.choice([0, 0, 0, 1])
            member = trial.members()[place]
            with trial.outage(f"{how} {['the leader', 'a follower'][place]}, {member}", 1):
                trial.harm(how, member)
                time.sleep(trial.random.uniform(6, 8))
                trial.recover()
                time.sleep(2)
            trial.skew_clocks()


def two_down(trial: Trial) -> None:
    """Two members stop, and then a site fails too."""
    with _under_load(trial):
        for how in trial.random.sample(STOPS, 4):
            members, site = trial.members(), trial.random.choice(SITES)
            del members[trial.random.randrange(3)]
            for member in members:
                trial.harm(how, member)
            with trial.outage(f"{how} {members}", 2):
                time.sleep(4)
            with trial.outage(f"{how} {members}, and {site} fails", 2, site):
                trial.harm(trial.random.choice(["kill", "pause"]), site)
                time.sleep(12)
            trial.recover()
            trial.skew_clocks()
            time.sleep(8)


def chaos(trial: Trial) -> None:
    """Any nodes are harmed at once, but only one member loses its disk. All restart twice."""
    with _under_load(trial, watched=False):
        for turn in range(8):
            members = trial.members()
            victims = members[:trial.random.randint(1, 2)] + trial.random.sample(FOLLOWERS, 2)
            loser = trial.random.choice(members)
            for node in trial.random.sample(victims, len(victims)):
                losses = LOSSES * 2 * (node == loser or node in FOLLOWERS)
                trial.harm(trial.random.choice(STOPS + ONE_WAY + losses), node)
                time.sleep(trial.random.uniform(0, 2))
            trial.skew_clocks()
            trial.bed.start(*(node for node in NODES if node not in trial.bed.running))
            time.sleep(trial.random.uniform(3, 6))
            if turn % 4 == 3:
                trial.harm("kill", *NODES)
            trial.recover()
            trial.bed.back_up(trial.random.choice(NODES))
            time.sleep(3)


def chaos_bucket(trial: Trial) -> None:
    trial.bed.use_bucket()
    chaos(trial)


def lost_disks(trial: Trial) -> None:
    """Changes reach only two members. One of those loses its disk, or both do, or all three."""
    with _under_load(trial, watched=False):
        losses = [(1, "put back")] + [(lost, how) for lost in (1, 2, 3) for how in LOSSES]
        for lost, how in trial.random.sample(losses, len(losses)):
            members = trial.members()
            behind = members.pop(trial.random.randrange(3))
            if how == "put back":
                trial.harm("set aside", members[0])
                trial.recover()
            trial.harm("unplug", behind)
            time.sleep(6)
            trial.harm("kill", *members[lost:])
            trial.harm(how, *[*members, behind][:lost])
            trial.bed.mend()
            if lost == 1:
                trial.bed.start(members[0])
                with trial.outage(f"{how} {members[0]}, while {behind} is behind", 2):
                    time.sleep(8)
            else:
                _wait_for_silent_site(trial)
                if lost == 3 and how == "wipe":
                    _rebuild(trial)
            trial.recover()
            time.sleep(2)


def chaos_plans(trial: Trial) -> None:
    trial.plans = True
    chaos(trial)


def lost_disks_plans(trial: Trial) -> None:
    trial.plans = True
    lost_disks(trial)


def lost_rack(trial: Trial) -> None:
    """Two members and an origin start on empty folders, cut off. They must found no second log."""
    with _under_load(trial, watched=False):
        rack = [*REGISTRARS[:2], ORIGINS[0]]
        trial.harm("wipe", *rack)
        trial.harm("cut", *rack)
        trial.bed.start(*rack)
        with trial.outage("a rack is lost", 2, ORIGINS[0]):
            time.sleep(20)
        trial.recover()


def restores(trial: Trial) -> None:
    """All nodes but one site go back to a backup. That site starts last."""
    with _under_load(trial, watched=False):
        for how in trial.random.sample(RESTORES * 2, 4):
            keeper = trial.random.choice(SITES)
            restored = [node for node in NODES if node != keeper]
            time.sleep(6)
            trial.workload.stop()
            trial.operate(0, "revoke", "--viewer", "nobody")  # so the keeper has all before it
            trial.harm(how, *restored)
            trial.harm("kill", keeper)
            trial.bed.start(*restored)
            with trial.outage(f"{how} all but {keeper}", 2, *FOLLOWERS):
                time.sleep(20)
                trial.clients.revoke("nobody")
                trial.workload.show_telling_tickets()
            trial.note("status names the site", f"waits for {keeper}." in trial.status())
            trial.recover()
            trial.workload.start_customers()
            trial.workload.start_operators()


def lost_sales(trial: Trial) -> None:
    """Every disk goes back, twice to each kind of backup, and so loses the record of a sale."""
    trial.skew_clocks()
    trial.found(NODES, 1)
    for node in NODES:
        trial.bed.back_up(node)
    clients = trial.clients
    for turn, how in enumerate(trial.random.sample(RESTORES * 2, 4)):
        for number in range(40):
            clients.propose(REGISTRARS[0], f"other{number}")
        sale = clients.sell(trial.random.choice(ORIGINS), f"viewer{turn}", LASTING[0])
        trial.harm(how, *NODES)
        trial.skew_clocks()
        trial.recover()
        trial.await_verdicts(sale)
        clients.revoke(sale.viewer)
        trial.await_verdicts(sale)
        trial.await_verdicts(clients.sell(sale.origin, sale.viewer, LASTING[0]))
    trial.settle()


def _wait_for_silent_site(trial: Trial) -> None:
    trial.harm("pause", SITES[0])
    trial.bed.start(*(member for member in REGISTRARS if member not in trial.bed.running))
    trial.wait_for("status names the site", lambda: f"waits for {SITES[0]}." in trial.status())
    trial.operate(3, "control rebuild")


def _rebuild(trial: Trial) -> None:
    trial.revive()
    trial.wait_for("status asks for a rebuild", lambda: "never held" in trial.status())
    trial.operate(0, "control rebuild")


def foreign(trial: Trial) -> None:
    """A member, an origin and a site each start on another cluster's folder."""
    other = Testbed(trial.bed.lumen, trial.bed.folder / "other")
    other.start(*NODES)
    other.operator.await_ready(NODES)
    for number in range(4):
        other.command("revoke", "--viewer", f"viewer{number}")
    other.command("revoke", "--viewer", BUYER)
    other.kill(*NODES)
    with _under_load(trial, watched=False):
        for node in trial.members()[0], trial.random.choice(ORIGINS), trial.random.choice(SITES):
            trial.harm("wipe", node)
            shutil.copytree(other.data(node), trial.bed.data(node))
            trial.bed.start(node)
            time.sleep(12)
            trial.note(f"{node} refuses the folder", not trial.bed.is_ready(node), trial.status())
            trial.harm("wipe", node)
            trial.recover()


def waits(trial: Trial) -> None:
    """With no other load, a silent member adds at most 3 s to a command."""
    trial.found(NODES, 1)
    clients, title = trial.clients, PASSING[0]
    commands: list[Callable[[], Command]] = [
        lambda: clients.revoke("ann", LASTING[0]), lambda: clients.publish(title, 1),
        lambda: clients.unpublish(title),
    ]
    clients.show(SITES[0], clients.sell(ORIGINS[0], "ann", LASTING[0]))
    usual = [command() for command in commands]
    for member in REGISTRARS:
        trial.harm("pause", member)
        for before, command in zip(usual, commands):
            done = command()
            added = done.until - done.since - (before.until - before.since)
            held = done.status == 0 and added <= 3 * SECOND
            trial.note(f"{done.verb} without {member}", held, f"added {added // 1000} ms")
        trial.recover()
    trial.settle()


def amnesia(trial: Trial) -> None:
    """A control: every disk goes back at once. No system survives that, so a judge must fail."""
    trial.found(NODES, 1)
    for node in NODES:
        trial.bed.back_up(node)
    sale = trial.clients.sell(ORIGINS[0], "ann", LASTING[0])
    trial.clients.revoke("ann")
    trial.harm("roll back", *NODES)
    trial.recover()
    trial.clients.show(SITES[0], sale)
    trial.settle()


def upgrade(trial: Trial, new: Path) -> None:
    """The trial begins on the former release, whose own commands run one at a time."""
    bed, clients = trial.bed, trial.clients
    trial.found(NODES + STORES, 180)
    viewers = Viewers(bed.file)
    opens = datetime.now(UTC).replace(microsecond=0) + timedelta(seconds=75)
    early = {
        name: clients.sell(origin, name, LASTING[0], opens=opens.isoformat())
        for name, origin in zip(["early", "cancelled"], ORIGINS)
    }
    clients.revoke("cancelled")
    for title, seed in (PASSING[0], 1), (PASSING[0], 2), (PASSING[1], 1), (PASSING[1], 2):
        clients.publish(title, seed)
        clients.sell(ORIGINS[seed - 1], BUYER, title)
    clients.unpublish(PASSING[1])
    clients.publish(PASSING[1], 1)
    for _ in range(4):
        trial.workload.revoke()
    trial.workload.stop()
    trial.workload.start_customers()
    bed.lumen = new
    for node in REGISTRARS + STORES + SITES + ORIGINS:
        trial.note(f"upgrade {node}")
        bed.kill(node, gently=True)
        bed.start(node)
        trial.wait_for(f"{node} is ready", lambda: bed.is_ready(node))
    trial.operate(0, "upgrade finish", "--dry-run")
    trial.operate(0, "upgrade finish")
    trial.operate(0, "status")
    trial.workload.show_telling_tickets()
    bed.speed_up_commands()
    trial.workload.start_operators()
    time.sleep(max(15, (opens - datetime.now(UTC)).total_seconds()))
    viewers.leave()
    trial.settle()
    for name, due in ("early", ADMITTED), ("cancelled", REFUSED):
        said = [clients.show(site, early[name]).verdict for site in SITES]
        trial.note(f"the advance ticket of {name} is {due}", set(said) == {due}, str(said))
    recorder = Recorder(bed.folder / "record/stores.jsonl")
    bed.operator.read_back(recorder)
    recorder.close()


STORIES = {
    story.__name__.replace("_", "-"): story
    for story in (
        one_down, two_down, chaos, chaos_bucket, chaos_plans, lost_disks, lost_disks_plans,
        lost_rack, restores, lost_sales, foreign, waits, amnesia,
    )
}
