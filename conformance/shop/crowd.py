"""Viewers who watch until they are told to leave: the suite's own, and the product's players."""

import asyncio
import multiprocessing
import os
import subprocess
import time
from collections.abc import Callable, Coroutine
from multiprocessing.connection import Connection
from pathlib import Path
from typing import NamedTuple

from conformance.client import habits
from conformance.client.operator import Operator
from conformance.client.player import Player
from conformance.cluster import Cluster
from conformance.history.testbed import SMALL_JVM
from conformance.record import Joined, Left, Recorder, now
from conformance.shop import films
from conformance.shop.desk import Holder


class Role(NamedTuple):
    """Only an honest viewer is owed its deadlines. No other ticket has the holder's name."""

    holder: Holder
    start_ms: int = 0
    honest: bool = True
    camera: int = 0
    habit: Callable[[Player, str], Coroutine[None, None, None]] = habits.watch
    switch_ms: int = 0


async def trespass(player: Player, home: str) -> None:
    """Seeks all over the show, whatever its ticket's range."""

    async def roam() -> None:
        while True:
            await asyncio.sleep(2)
            player.log(player.playback.seek(player.random.randrange(80_000)))

    await asyncio.gather(habits.watch(player, home), roam())


class Crowd:
    def __init__(self, cluster: Cluster, out: Path, roles: list[Role]) -> None:
        context = multiprocessing.get_context("spawn")
        leave, self._leave = context.Pipe()
        self._process = context.Process(target=_play, args=(cluster, out, roles, leave))
        self._process.start()

    def leave(self) -> None:
        self._leave.send(None)
        self._process.join()


class Headsets:
    def __init__(self, lumen: Path, cluster: Cluster, out: Path, roles: list[Role]) -> None:
        urls = [site.url for site in cluster.sites.values()]
        words = [
            " ".join([
                role.holder.sale.viewer, role.holder.tokens["ticket"], str(role.start_ms),
                str(role.switch_ms), *urls[number % len(urls):], *urls[:number % len(urls)],
            ])
            for number, role in enumerate(roles)
        ]
        (out / "headsets").mkdir(exist_ok=True)
        self._process = subprocess.Popen([
            Path(os.environ["JAVA_HOME"], "bin/java"), *SMALL_JVM.split(), "-cp",
            lumen.with_name("target") / "lumen.jar", Path(__file__).with_name("Players.java"),
            cluster.keys / "public/ca.pem", out / "headsets", *words,
        ], stdin=subprocess.PIPE)

    def leave(self) -> None:
        self._process.communicate()


def _play(cluster: Cluster, out: Path, roles: list[Role], leave: Connection) -> None:
    operator = Operator(cluster)
    recorder = Recorder(out / "record" / f"{roles[0].holder.sale.viewer}.jsonl")
    urls = [site.url for site in cluster.sites.values()]

    async def visit(number: int, role: Role) -> None:
        sale = role.holder.sale
        show = sale.shows[role.camera]
        player = Player(operator.setting(recorder, show), sale.viewer, role.holder.tokens["ticket"])
        player.rooms = dict.fromkeys(urls, 1)
        player.abilities, player.camera = ["video3", "range", "gops"], role.camera
        manifest = (out / "shows" / show / "manifest").read_bytes()
        player.playback.key_segment = films.key_segments(manifest)
        await asyncio.sleep(3 * number / len(roles))
        player.log(Joined(now(), time.time(), player.name, show, role.honest))
        player.log(player.playback.seek(role.start_ms))
        try:
            await role.habit(player, urls[number % len(urls)])
        finally:
            await asyncio.sleep(0.1)
            player.log(Left(now()))

    async def watch() -> None:
        tasks = [asyncio.create_task(visit(*pair)) for pair in enumerate(roles)]
        await asyncio.to_thread(leave.recv)
        for task in tasks:
            if not task.cancel():
                task.result()
        await asyncio.wait(tasks)

    asyncio.run(watch())
    recorder.close()
