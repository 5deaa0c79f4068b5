"""A viewer that watches briefly, has its traces deleted later, and then comes back."""

import asyncio
from contextlib import suppress
from http.client import HTTPException

from conformance.client import habits
from conformance.client.backups import Backups
from conformance.client.operator import Operator
from conformance.client.player import Player
from conformance.record import SECOND, Deleted, now

VISIT_S = 4


async def leave(
    player: Player, home: str, operator: Operator, earliest: int, end: int, command: Backups | None
) -> None:
    """The delete comes at a random time, so that some fall amid each fault."""
    await _visit(player, home)
    await asyncio.sleep(max(0, (earliest - now()) / SECOND))
    await asyncio.sleep(player.random.uniform(0, max(0, (end - now()) / SECOND - 3 * VISIT_S)))
    while not await (command.delete(player.name) if command else _delete(player, operator)):
        await asyncio.sleep(0.2)
    player.log(Deleted(now(), by_command=bool(command)))
    player.log(player.playback.seek(0))
    await _visit(player, home)


async def _delete(player: Player, operator: Operator) -> bool:
    store, body = player.random.choice(operator.cluster.stores), {"viewer": player.name}
    with suppress(OSError, HTTPException):
        await asyncio.to_thread(operator.call, store, "/v1/traces/delete", body)
        return True
    return False


async def _visit(player: Player, home: str) -> None:
    player.unsaved.clear()
    player.cut_chunk()
    with suppress(asyncio.TimeoutError):
        await asyncio.wait_for(habits.watch(player, home), VISIT_S)
