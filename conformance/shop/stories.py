"""The runs. In each, a feature meets a fault or another feature, while viewers watch and knock."""

import shutil
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from conformance.client import habits
from conformance.cluster import ORIGINS, REGISTRARS, STORES
from conformance.record import now
from conformance.shop.club import NODES, SECOND_GROUP, SITES, Club
from conformance.shop.crowd import Role, trespass
from conformance.shop.desk import Holder
from conformance.shop.doors import Caller
from conformance.shop.events import GroupLost, Lapse, LinkSet

CAMERAS = ["drums", "crowd"]
RANGE = {"from_s": 23, "until_s": 49}
KINDS: dict[str, dict[str, Any]] = {
    "whole": {}, "cameras": {"cameras": CAMERAS}, "range": {"cameras": CAMERAS, **RANGE},
    "home": {"countries": ["NO"], **RANGE},
}


def _fans(club: Club, count: int, honest: bool = True) -> list[Role]:
    """Most start in mid-GOP. Some share tickets."""
    desk = club.desk
    return [
        Role(desk.sell(f"fan{number}", "stage"), desk.random.randrange(20_000, 40_000), honest)
        for number in range(count)
    ] + [
        Role(desk.sell(f"sharer{number}", "stage"), 20_000, False, habit=habits.share_ticket)
        for number in range(4)
    ]


def _holders(club: Club, name: str, **terms: Any) -> list[Holder]:
    """One of each kind of ticket, all of one viewer and one order."""
    terms.setdefault("order", f"o-{name}")
    return [club.desk.sell(name, "stage", **kind, **terms) for kind in KINDS.values()]


def _enrol(club: Club, *viewers: list[Holder]) -> None:
    """A viewer has one connection at a site, so its tickets get their passes in turn."""
    for holders in zip(*viewers):
        club.desk.enrol(*holders)


def _open_with_films(club: Club, groups: int = 1) -> None:
    club.lay_out(1, 100, groups=groups)
    club.stock_films()
    club.found()
    club.write_notes()


def terms(club: Club) -> None:
    """Tickets end, are refunded and lose a camera, amid switches of cameras and failovers."""
    desk = club.desk
    _open_with_films(club)
    _enrol(club, *(_holders(club, name) for name in ("kept", "ann", "bob", "cy", "di")),
           _holders(club, "brief", ends_in_s=45), _holders(club, "ann", order="another"))
    sell = desk.sell
    club.watch(_fans(club, 15) + [
        Role(sell("drummer", "stage", cameras=CAMERAS, countries=["NO"]), 21_500, camera=1),
        Role(sell("ranged", "stage", from_s=23, until_s=230), 23_000),
        *(Role(sell(f"roamer{n}", "stage", cameras=CAMERAS, **RANGE), 23_000, False, n, trespass)
          for n in range(3)),
        *(Role(sell(f"ending{n}", "stage", 14 + 9 * n), 20_000, False) for n in range(6)),
        *(Role(sell(f"bob{n}", "stage", order="o-bob"), 20_000, False) for n in range(3)),
    ])
    club.wear_headsets([
        *(Role(sell(f"still{n}", "stage"), 20_300 + 1_100 * n) for n in range(3)),
        *(Role(sell(f"switcher{n}", "stage", cameras=CAMERAS, order=f"o-{name}"), 21_000,
               switch_ms=3_100 + 170 * n)
          for n, name in enumerate(["kept", "kept", "kept", "ann", "bob", "bob", "ann"])),
        Role(sell("song", "stage", cameras=CAMERAS, from_s=23, until_s=60), 0, switch_ms=3_700),
        Role(sell("timed", "stage", 30, cameras=CAMERAS), 21_000, switch_ms=3_300),
    ])
    desk.open()
    time.sleep(12)
    first, second, third = desk.random.sample(SITES, 3)
    club.harm("kill", first, ORIGINS[0])
    desk.refund("o-ann")
    time.sleep(3)
    club.recover()
    club.harm("pause", second)
    desk.refund("o-bob")
    club.recover()
    club.settle()
    club.harm("cut", third)
    desk.revoke("cy", "drums")
    club.recover()
    club.settle()
    club.harm("wipe", second, STORES[0])
    desk.unpublish("crowd")
    desk.delete("di")
    club.recover()
    desk.enrol(sell("bob", "stage", order="o-bob"))
    club.settle()
    desk.export()
    time.sleep(8)
    club.read_back()
    desk.drop_key(desk.holders[0].sale.key)
    desk.enrol(sell("late", "stage"))
    club.settle()


def groups(club: Club) -> None:
    """Each of two groups of registrars is lost in turn, and then a site too."""
    desk = club.desk
    _open_with_films(club, groups=2)
    names = [f"guest{number}" for number in range(8)]
    desk.enrol(*(desk.sell(name, "stage", order=f"o-{name}", **KINDS["home"]) for name in names))
    club.watch(_fans(club, 18) + [
        Role(desk.sell(f"leaver{n}", "stage", order="o-guest0"), 20_000, False) for n in range(6)
    ])
    desk.open()
    time.sleep(6)
    for group, members, how in (2, SECOND_GROUP, "kill"), (1, REGISTRARS, "pause"):
        club.harm(how, *members)
        since = now()
        time.sleep(7)
        desk.ledger.add(GroupLost(since, now(), group))
        site = desk.random.choice(SITES)
        club.harm("kill", site)
        if group == 2:
            desk.refund("o-guest0")
            desk.revoke("guest1")
            desk.delete("guest2")
        time.sleep(3)
        club.bed.start(site)
        time.sleep(7)
        desk.sweep()
        club.recover()
        club.settle()
        time.sleep(3)
    desk.export()
    club.read_back()


def shares(club: Club) -> None:
    """A full site gains a machine, loses link and loses a machine, while others are out."""
    desk, scale = club.desk, 0.02
    club.lay_out(scale, 100, one_link=True)
    site = club.file["sites"][0]
    edges = list(site["edges"])

    def edit(machines: int, link_mbps: int, status: int, *words: str) -> None:
        since = now()
        site.update(edges=edges[:machines], link_mbps=link_mbps)
        club.write()
        desk.operate(status, "map apply", *words)
        if not status:
            desk.ledger.add(LinkSet(since, now(), link_mbps * 125_000 * scale))

    site.update(edges=edges[:2], link_mbps=400, capacity=60)
    club.write()
    club.nodes.remove("s3")
    desk.ledger.add(LinkSet(now(), now(), 400 * 125_000 * scale))
    club.stock_synthetic("stage", seconds=240)
    club.found()
    desk.enrol(desk.sell("ann", "stage"), desk.sell("kept", "stage"))
    club.watch(_fans(club, 36))
    desk.open()
    time.sleep(8)
    club.image("two")
    club.harm("cut", "s2")
    edit(3, 400, 2)
    club.revive()
    club.harm("part", "s2")
    edit(3, 400, 3)
    club.revive()
    edit(3, 400, 0)
    club.nodes.append("s3")
    club.recover()
    desk.revoke("ann")
    club.harm("kill", "s1")
    edit(3, 300, 0, "--stopped", "s1")
    club.restore("two", "s1")
    club.harm("cut", "s1")
    club.bed.start("s1")
    time.sleep(8)
    club.recover()
    time.sleep(5)
    club.harm("kill", "s3")
    club.nodes.remove("s3")
    edit(2, 300, 0, "--stopped", "s3")
    time.sleep(8)
    club.settle()
    club.read_back()


def _set_origin_links(club: Club, mbps: int) -> None:
    for origin in club.file["origins"]:
        origin["link_mbps"] = mbps
    club.write()
    club.desk.operate(0, "map apply")


def _unpublish_in_mid_copy(club: Club, title: str, how: str, site: str) -> None:
    desk = club.desk
    club.stock_synthetic(title)
    desk.wait_for(f"{site} begins to copy {title}", lambda: club.cached(title, site), 120)
    club.harm(how, site)
    desk.note("it is in mid-copy", club.cached(title, site) < 1, str(club.cached(title, site)))
    holder = desk.sell(f"of-{title}", title)
    desk.unpublish(title)
    desk.holders.append(holder)
    club.recover()
    club.settle()
    desk.wait_for(f"no site holds {title}", lambda: not club.is_cached(title))


def mirror(club: Club) -> None:
    """Shows are unpublished while sites copy them. One comes back, and plays with no origin."""
    desk, titles = club.desk, {"pause": "first", "cut": "second", "kill": "third"}
    club.lay_out(0.02, 200)
    club.stock_synthetic("stage", seconds=360)
    club.found()
    desk.operate(0, "warm", "stage")
    _set_origin_links(club, 60)  # a copy then lasts long enough to be interrupted
    desk.enrol(desk.sell("kept", "stage"))
    club.watch(_fans(club, 18))
    desk.open()
    for (how, title), site in zip(titles.items(), desk.random.sample(SITES, 3)):
        _unpublish_in_mid_copy(club, title, how, site)
    _set_origin_links(club, 6000)
    show = desk.ids["first"]
    shutil.copytree(club.out / "shows" / show, club.bed.folder / "shows/.incoming" / show)
    desk.keep("first", "--wait")
    desk.note("all sites hold it", all(club.cached("first", site) == 1 for site in SITES))
    club.settle()
    late = [
        Role(desk.sell(f"late{number}", "first"), desk.random.randrange(200) * 1000)
        for number in range(18)
    ]
    club.harm("kill", *ORIGINS)
    club.watch(late)
    time.sleep(10)
    club.harm("kill", desk.random.choice(SITES))
    time.sleep(12)
    club.recover()
    club.settle()
    desk.note("the others have not come back", not any(map(club.is_cached, ["second", "third"])))
    club.read_back()


def _take_back(club: Club, turn: int) -> None:
    """A revocation, a refund and a delete, each of a viewer who has held a ticket all along."""
    club.desk.revoke(f"revoked{turn}")
    club.desk.refund(f"o-refunded{turn}")
    club.desk.delete(f"deleted{turn}")


def _victims(club: Club, turns: range, **terms: Any) -> list[Holder]:
    names = [f"{kind}{turn}" for kind in ("revoked", "refunded", "deleted") for turn in turns]
    if not terms:  # the former release knows no orders
        return [club.desk.sell(name, "stage") for name in names]
    return [club.desk.sell(name, "stage", order=f"o-{name}", **terms) for name in names]


def _skip_silent(club: Club) -> None:
    club.desk.wait_for("status names the command", lambda: (
        "--skip-silent" in club.bed.command("status")[1]
    ))
    club.desk.operate(0, "control rebuild", "--skip-silent")


def _read_reports(club: Club) -> None:
    club.desk.export()
    club.desk.wait_for("the heat map answers", lambda: club.desk.heat("crowd") is not None)
    club.desk.note("it has not come back", not any(club.desk.heat("crowd") for _ in range(6)))


def undo(club: Club) -> None:
    """Restores and rebuilds try to bring back tickets, traces, a mirrored show and a leaked key."""
    desk, bed = club.desk, club.bed
    _open_with_films(club)
    desk.enrol(*_victims(club, range(3), **KINDS["range"]), desk.sell("kept", "stage"),
               *(desk.sell(f"of-{title}", title) for title in CAMERAS))
    for number in range(4):
        desk.use(desk.sell(f"looker{number}", "crowd"), "ticket", Caller.upload, "s1", plainly=True)
    desk.wait_for("five viewers make a heat map", lambda: desk.heat("crowd"))
    club.watch(_fans(club, 6, honest=False))
    desk.open()
    desk.wait_for("sites hold the shows", lambda: all(
        club.cached(title, site) for title in CAMERAS for site in SITES
    ), 120)
    desk.operate(0, "traces backup", "--out", str(bed.folder / "traces"))
    backup = club.image("monday")
    keeper, absent, _ = desk.random.sample(SITES, 3)

    club.harm("kill", absent, ORIGINS[1])
    _take_back(club, 0)
    desk.delete("looker0")
    desk.wait_for("four make none", lambda: desk.heat("crowd") == 0, 120)
    desk.unpublish("crowd")
    club.power_cut()
    club.restore("monday", *(node for node in NODES if node != keeper), "keys")
    club.recover()
    club.settle()
    desk.wait_for("no site holds crowd", lambda: not club.is_cached("crowd"))
    desk.operate(0, "traces restore", str(bed.folder / "traces"))
    _read_reports(club)

    _take_back(club, 1)
    desk.unpublish("drums")
    club.power_cut()
    club.restore("monday", *(node for node in NODES if node != STORES[2]), "keys")
    since = now()
    club.revive(STORES[2])
    _skip_silent(club)
    desk.wait_for("sites are ready", lambda: all(map(bed.is_ready, SITES)))
    desk.sweep()
    club.recover()
    desk.refund(viewer="nobody")
    desk.ledger.add(Lapse(since, now(), backup))
    club.settle()
    _read_reports(club)

    _take_back(club, 2)
    desk.drop_key(desk.holders[0].sale.key)
    desk.enrol(desk.sell("late", "stage"))
    club.harm("wipe", *REGISTRARS)
    club.harm("kill", *STORES, *SITES)
    club.restore("monday", *STORES, *SITES)
    club.revive()
    desk.wait_for("status asks for a rebuild", lambda: "never held" in bed.command("status")[1])
    desk.operate(0, "control rebuild")
    club.recover()
    club.settle()
    _read_reports(club)
    desk.wait_for("no site holds either", lambda: not any(map(club.is_cached, CAMERAS)))
    desk.note("neither is on sale", not any(map(club.on_sale, CAMERAS * 4)))


def gate(club: Club, new: Path) -> None:
    """It begins on the former release, whose backup comes back twice after the upgrade."""
    desk, bed = club.desk, club.bed
    club.lay_out(0.01, 500)
    club.stock_synthetic("stage", *CAMERAS)
    club.found()
    desk.enrol(*_victims(club, range(3)), desk.sell("kept", "stage"),
               *(desk.sell(f"of-{title}", title) for title in CAMERAS))
    club.watch(_fans(club, 6, honest=False))
    desk.open()
    desk.revoke("revoked0")
    desk.delete("deleted0")
    backup = club.image("former")
    desk.revoke("refunded0")
    bed.lumen = new
    for wave in [*zip(REGISTRARS, STORES), SITES[:1], SITES[1:], ORIGINS]:
        club.harm("kill", *wave)
        club.recover()
    desk.operate(0, "keys issue")
    desk.operate(0, "upgrade finish")
    bed.speed_up_commands()
    keeper = desk.random.choice(SITES)
    for turn, title in enumerate(CAMERAS, 1):
        desk.enrol(*(
            desk.sell(f"{name}{turn}", "stage", order=f"o-{name}{turn}", from_s=23, until_s=49)
            for name in ("refunded", "good")
        ))
        _take_back(club, turn)
        desk.unpublish(title)
        club.power_cut()
        club.restore("former", *(node for node in NODES if node != keeper), "shows")
        since = now()
        if turn == 2:
            club.revive(keeper)
            _skip_silent(club)
            club.recover(keeper)
            desk.sweep()
            club.revive()
            time.sleep(10)
            desk.note("status", said=bed.command("status")[1])
            desk.operate(0, "upgrade finish")
        club.recover()
        desk.refund(viewer="nobody")
        if turn == 2:
            desk.ledger.add(Lapse(since, now(), backup))
        club.settle()
        desk.export()
        desk.note(f"{title} is not on sale", not any(map(club.on_sale, [title] * 4)))


STORIES: dict[str, Callable[[Club], None]] = {
    story.__name__: story for story in (terms, groups, shares, mirror, undo)
}
