"""A viewer that is revoked, or whose show is unpublished, and that goes on dialing every site."""

import asyncio
import re
import subprocess
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from conformance.client import habits
from conformance.client.operator import Operator
from conformance.client.player import Player
from conformance.record import SECOND, Resold, Withdrawn, now

FIRST_S = 5  # by then it holds a pass
CALM_END_S = 25
RETURN_S = 5
NOT_ALL_CONFIRMED = 3


@dataclass(frozen=True)
class Withdrawals:
    """`lumen` is the product's command. Each of `titles` gets one viewer, and is unpublished."""

    lumen: list[str]
    cluster_file: Path
    revoked: int
    titles: list[str]

    @property
    def viewers(self) -> int:
        return self.revoked + len(self.titles)

    def title_for(self, place: int) -> str | None:
        return self.titles[place] if 0 <= place < len(self.titles) else None

    async def visit(
        self, player: Player, home: str, operator: Operator, end: int, unpublish: bool
    ) -> None:
        """The command comes at a random time, so that some fall amid each fault."""
        left_s = (end - now()) / SECOND
        delay_s = player.random.uniform(FIRST_S, max(FIRST_S, left_s - CALM_END_S))
        show = player.setting.show
        words = ["unpublish", show] if unpublish else ["revoke", "--viewer", player.name]
        await asyncio.gather(
            _watch(player, home, left_s - RETURN_S),
            self._withdraw(player, operator, delay_s, words),
        )
        if not unpublish:
            _, tickets = await asyncio.to_thread(operator.tickets, show, [player.name])
            player.ticket = tickets[0]
            player.unsaved.clear()
            player.log(Resold(now()))
            player.log(player.playback.seek(0))
            await _watch(player, home, RETURN_S)

    async def _withdraw(
        self, player: Player, operator: Operator, delay_s: float, words: list[str]
    ) -> None:
        """It is not repeated, so a site that misses it has to hear from the other nodes."""
        await asyncio.sleep(delay_s)
        since = now()
        done = await asyncio.to_thread(
            subprocess.run, [*self.lumen, words[0], str(self.cluster_file), *words[1:]],
            capture_output=True, text=True,
        )
        named = re.findall(r"[\w-]+", done.stderr) if done.returncode == NOT_ALL_CONFIRMED else []
        unconfirmed = [site for site in operator.cluster.sites if site in named]
        player.log(Withdrawn(now(), since, done.returncode, unconfirmed, done.stdout + done.stderr))


async def _watch(player: Player, home: str, seconds: float) -> None:
    with suppress(asyncio.TimeoutError):
        await asyncio.wait_for(habits.watch(player, home), seconds)
