"""Plays many viewers, in one or more processes of one machine, which so share a clock."""

import asyncio
import gc
import logging
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, replace
from pathlib import Path

from conformance.client.backups import Backups
from conformance.client.habits import MIX
from conformance.client.leaver import leave
from conformance.client.operator import Operator
from conformance.client.outcast import Withdrawals
from conformance.client.player import Player
from conformance.client.show_delete import ShowDeletes
from conformance.cluster import Cluster
from conformance.record import SECOND, Joined, Lagged, Left, Recorder, now

JOIN_OVER_S = 3
SHORTEST_VISIT_S = 15  # as long as a run's calm end
NOTABLE_LAG = 100_000
CROWDED_HOMES = [0, 0, 0, 0, 0, 0, 1, 2]


@dataclass(frozen=True)
class Audience:
    cluster: Cluster
    out: Path
    title: str
    viewers: int
    seconds: float
    processes: int = 1
    leavers: int = 0  # besides the viewers
    withdrawals: Withdrawals | None = None  # and so are these
    crowded: bool = False  # most are at home at the first site, and a third of them come late
    show_deletes: ShowDeletes | None = None  # some of the viewers watch those shows
    backups: Backups | None = None  # every other leaver is then deleted by the command
    scattered_s: float = 0  # viewers join at any time, and start anywhere up to this position
    deletes_from_s: float = 0  # no leaver is deleted sooner

    def play(self) -> None:
        with ProcessPoolExecutor(self.processes) as pool:
            list(pool.map(self.play_part, range(self.processes)))

    def play_part(self, part: int) -> None:
        gc.set_threshold(100_000)  # a full collection holds every viewer up
        # A viewer that has stopped reading bids on after its site has closed, which is no news.
        logging.getLogger("asyncio").addFilter(lambda line: line.msg != "SSL connection is closed")
        recorder = Recorder(self.out / f"viewers{part}.jsonl")
        asyncio.run(self._play(part, recorder))
        recorder.close()

    async def _play(self, part: int, recorder: Recorder) -> None:
        outcasts = self.withdrawals.viewers if self.withdrawals else 0
        numbers = range(part, self.viewers + self.leavers + outcasts, self.processes)
        names = [f"{self.out.name}-{number}" for number in numbers]
        operator = Operator(self.cluster)
        show, tickets = operator.tickets(self.title, names)
        setting = operator.setting(recorder, show)
        end = now() + int(self.seconds * SECOND)
        players = [Player(setting, name, ticket) for name, ticket in zip(names, tickets)]
        visits = [self._visit(operator, *pair, end) for pair in zip(players, numbers)]
        if self.show_deletes and part == 0:
            visits.append(self.show_deletes.run(operator, recorder, end))
        if self.backups and part == 0:
            visits.append(self.backups.run(recorder, end))
        await asyncio.gather(_watch_lag(recorder, f"process {part}", end), *visits)

    async def _visit(self, operator: Operator, player: Player, number: int, end: int) -> None:
        sites = self.cluster.sites
        place = CROWDED_HOMES[number % len(CROWDED_HOMES)] if self.crowded else number
        home = list(sites.values())[place % len(sites)]
        habit, leaves = MIX[number % len(MIX)], number >= self.viewers
        player.rooms = {home.url: 1} | {sites[name].url: 1 for name in home.neighbors}
        outcast = number - self.viewers - self.leavers
        title = self.withdrawals.title_for(outcast) if self.withdrawals else None
        if self.show_deletes and not leaves:
            title = self.show_deletes.title_for(number)
        if title:
            show, (player.ticket,) = operator.tickets(title, [player.name])
            player.setting = replace(player.setting, show=show)
        scattered = self.scattered_s > 0 and not leaves
        late = self.crowded and not leaves and number % 3 == 0
        join_over_s = self.seconds * 0.6 if late else JOIN_OVER_S
        if scattered and number % 2:  # the others are there to meet the first faults
            join_over_s = self.seconds - SHORTEST_VISIT_S
        await asyncio.sleep(player.random.uniform(0, join_over_s))
        honest = habit.honest and not leaves
        player.log(Joined(now(), time.time(), player.name, player.setting.show, honest))
        start_ms = int(player.random.uniform(0, self.scattered_s) * 1000) if scattered else 0
        player.log(player.playback.seek(start_ms))
        if self.withdrawals and outcast >= 0:
            await self.withdrawals.visit(player, home.url, operator, end, bool(title))
        elif leaves:
            earliest = end - int((self.seconds - self.deletes_from_s) * SECOND)
            command = self.backups if number % 2 else None
            await leave(player, home.url, operator, earliest, end, command)
        else:
            with suppress(asyncio.TimeoutError):
                await asyncio.wait_for(habit.act(player, home.url), (end - now()) / SECOND)
        player.log(Left(now()))


async def _watch_lag(recorder: Recorder, name: str, end: int) -> None:
    while (before := now()) < end:
        await asyncio.sleep(0.05)
        if (late := now() - before - 50_000) > NOTABLE_LAG:
            recorder.add(name, Lagged(now(), late))
