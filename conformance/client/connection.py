"""One connection to one site. It records every bid and every answer."""

import asyncio
import random
from hashlib import sha256
from urllib.parse import urlsplit

from conformance.client import wire
from conformance.client.media import Assembler
from conformance.client.player import Player
from conformance.client.websocket import WebSocket
from conformance.record import (
    Asked, BasePiece, Beat, Ended, Garbled, Granted, Head, Receipt, Steered, TilePiece, Welcomed,
    now,
)

BID_EVERY = 250_000
BIDS_APART = 20_000
SILENCE = 400_000
SEGMENTS_HELD_AT_MOST = 14


class Connection:
    def __init__(
        self, player: Player, url: str, need: int,
        claim: tuple[int, int] | None = None, hello: str | None = None, can: str = "",
    ) -> None:
        """Dials at once. `claim`, a (counter, nonce), and `hello` replace the honest ones."""
        player.links += 1
        self.url = url
        self.need = need
        self.can = can.split(",")
        self.move_to: str | None = None
        self.claim = claim or (player.links, random.getrandbits(64))
        self.dialed_at = self.heard_at = self.base_at = now()
        self.cut_off_since: int | None = None
        self.told_to_leave = self.ended = self.delivered = False
        self.goodbye = -1
        self.echo = 0
        self._player = player
        self._link = player.links
        self._media: Assembler | None = None
        self._received = 0
        self._asked_at: list[int] = []
        self._asked = (0, False, 0.0)
        playhead = self._first_playhead = self._ask()
        if hello is None:
            hello = wire.hello(*self.claim, need, playhead, self._link_report())
        can = ",".join(filter(None, [can, *player.abilities]))
        path = f"/v1/play?ticket={player.ticket}&hello={hello}" + (can and f"&can={can}")
        path += f"&camera={player.camera}" if player.camera else ""
        self.socket = WebSocket(urlsplit(url).netloc, path, self._receive, self._lose)
        self._dialing = asyncio.create_task(self._dial())

    @property
    def welcomed(self) -> bool:
        return self._media is not None

    @property
    def silent(self) -> bool:
        return now() - self.heard_at > SILENCE

    def close(self, lost: bool = False) -> None:
        if not self.ended:
            self.ended = True
            self._player.log(Ended(now(), self._link, self.goodbye, lost or self.silent))
            self._dialing.cancel()
            self.socket.abort()

    def bid_if_due(self) -> None:
        if self.welcomed and not self.ended:
            since = now() - self._asked_at[-1]
            changed = self._stance(self._player.playback.playhead()) != self._asked
            if len(self._asked_at) == 1 or since >= (BIDS_APART if changed else BID_EVERY):
                self.bid()

    def bid(self) -> int:
        playback, number, old_yaw = self._player.playback, len(self._asked_at), self._asked[2]
        playhead = self._ask()
        yaw, windows = playback.yaw(playhead.position_ms), playback.windows(playhead)
        link = self._link_report()
        self.socket.send(wire.bid(number, yaw != old_yaw, playhead, link, yaw, windows))
        return number

    def upload(self) -> None:
        for chunk in self._player.chunks_to_send():
            self.socket.send(wire.upload(chunk))

    def _stance(self, playhead: wire.Playhead) -> tuple[int, bool, float]:
        return playhead.epoch, playhead.wait_ms < 0, self._player.playback.yaw(playhead.position_ms)

    def _ask(self) -> wire.Playhead:
        t, playhead = now(), self._player.playback.playhead()
        number = len(self._asked_at)
        self._player.log(Asked(t, self._link, number, playhead.epoch, playhead.base_from))
        self._asked_at.append(t)
        self._asked = self._stance(playhead)
        return playhead

    def _link_report(self) -> wire.Link:
        return wire.Link(self._player.setting.link_rate, self._player.round_trip_ms, self._received)

    async def _dial(self) -> None:
        address = urlsplit(self.url)
        try:
            await asyncio.get_running_loop().create_connection(
                lambda: self.socket, address.hostname or "", address.port or 443,
                ssl=self._player.setting.tls,
            )
        except OSError:
            self._lose()

    def _lose(self) -> None:
        self.close(lost=True)

    def _receive(self, message: bytes) -> None:
        if self.ended:
            return
        self.heard_at = now()
        self._received += len(message)
        fields = wire.Reader(message)
        try:
            self._take(fields.number(1), fields, len(message))
            if fields.left():
                raise ValueError(f"{fields.left()} bytes follow a message of type {message[0]}")
        except ValueError as error:
            self._player.log(Garbled(now(), self._link, str(error)))
            self.close()

    def _take(self, kind: int, fields: wire.Reader, size: int) -> None:
        player, t = self._player, self.heard_at
        if kind == 1:
            site, incarnation, manifest = fields.text(), fields.number(8), fields.rest()
            player.log(Welcomed(t, self._link, site, incarnation, sha256(manifest).hexdigest()))
            self._media = Assembler(self._link, manifest, player.seals)
            player.playback.segments = self._media.segments
            self.base_at = t
            fits = self._first_playhead.position_ms // 1000 + SEGMENTS_HELD_AT_MOST
            self.delivered = self._first_playhead.base_from >= min(fits, self._media.segments)
        elif kind == 2:
            self._take_beat(fields)
        elif kind == 3:
            number, start, length, granted = fields.numbers("QqII")
            player.log(Granted(t, self._link, number, start, start + length, granted))
        elif kind in (4, 5, 6) and self._media:
            self._take_media(self._media, kind, fields, size)
        elif kind == 7:
            fields.rest()
        elif kind == 9:
            for _ in range(fields.number(1)):
                url = fields.text()
                player.rooms[url] = fields.number(4)
        elif kind == 10:
            key, outcome = fields.take(32).hex(), fields.number(1)
            player.log(Receipt(t, key, outcome))
            player.settle(key, outcome)
        elif kind == 11:
            player.ticket = fields.text()
        elif kind == 12:
            self.goodbye = fields.numbers("BQ")[0]
            fields.text()
            self._lose()
        elif kind == 16 and {"steer", "invited"} & set(self.can):
            self.move_to = fields.text()
            player.log(Steered(t, self._link))
        else:
            raise ValueError(f"a message of type {kind} is not allowed here")

    def _take_beat(self, fields: wire.Reader) -> None:
        t = self.heard_at
        site_us, self.echo, echo_us, standing, leave = fields.numbers("qIqBB")
        if self.echo >= len(self._asked_at):
            raise ValueError(f"a beat echoes bid {self.echo}, which was never sent")
        self._player.log(Beat(t, self._link, site_us, self.echo, echo_us, standing))
        if self.echo:
            round_trip = t - self._asked_at[self.echo] - (site_us - echo_us)
            self._player.round_trip_ms = min(2000, max(1, round_trip // 1000))
        self.cut_off_since = (self.cut_off_since or t) if standing == 2 else None
        self.told_to_leave = bool(leave)

    def _take_media(self, media: Assembler, kind: int, fields: wire.Reader, size: int) -> None:
        player, t = self._player, self.heard_at
        if kind == 4:
            player.log(Head(t, self._link, media.head(fields)))
        elif kind == 5:
            self.base_at, self.delivered = t, True
            player.log(BasePiece(t, self._link, size))
            if base := media.base_piece(fields):
                player.log(base)
                player.playback.playhead()  # accounts for a stall before the segment ends it
                player.playback.held.add(base.segment)
        else:
            player.log(TilePiece(t, self._link, fields.number(8), size))
            if tile := media.tile_piece(fields):
                player.log(tile)
                levels = player.playback.levels.setdefault(tile.segment, bytearray(72))
                levels[tile.tile] = max(levels[tile.tile], tile.level)
