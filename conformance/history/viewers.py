"""A few honest viewers, in a process of their own, who watch until they are told to leave."""

import asyncio
import multiprocessing
import time
from multiprocessing.synchronize import Event
from pathlib import Path

from conformance import cluster
from conformance.client import habits
from conformance.client.operator import Operator
from conformance.client.player import Player
from conformance.history.linear import LASTING
from conformance.record import Joined, Left, Recorder, now

NAMES = [f"watcher{number}" for number in range(4)]


class Viewers:
    def __init__(self, cluster_file: Path) -> None:
        context = multiprocessing.get_context("spawn")
        joined, self._leave = context.Event(), context.Event()
        self._process = context.Process(target=_play, args=(cluster_file, joined, self._leave))
        self._process.start()
        if not joined.wait(30):
            raise OSError("the viewers did not start")

    def leave(self) -> None:
        self._leave.set()
        self._process.join()


def _play(cluster_file: Path, joined: Event, leave: Event) -> None:
    operator = Operator(cluster.read(cluster_file))
    recorder = Recorder(cluster_file.with_name("record") / "viewers.jsonl")
    show, tickets = operator.tickets(LASTING[0], NAMES, life_s=604_800)
    players = [Player(operator.setting(recorder, show), *pair) for pair in zip(NAMES, tickets)]
    urls = [site.url for site in operator.cluster.sites.values()]

    async def watch() -> None:
        tasks = []
        for number, player in enumerate(players):
            player.rooms = dict.fromkeys(urls, 1)
            player.log(Joined(now(), time.time(), player.name, show, True))
            player.log(player.playback.seek(0))
            tasks.append(asyncio.create_task(habits.watch(player, urls[number % len(urls)])))
        await asyncio.sleep(3)
        joined.set()
        await asyncio.to_thread(leave.wait)
        for task in tasks:
            if not task.cancel():
                task.result()
        await asyncio.wait(tasks)

    asyncio.run(watch())
    for player in players:
        player.log(Left(now()))
    recorder.close()
