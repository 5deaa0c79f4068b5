"""What the connections of one player share."""

import random
import ssl
from dataclasses import dataclass
from hashlib import sha256

from conformance.client import wire
from conformance.client.playback import Playback
from conformance.record import SECOND, Event, Recorder, Uploaded, now

RESEND_AFTER = 2 * SECOND
MOST_IN_FLIGHT = 4


@dataclass(frozen=True)
class Setting:
    """`link_rate` is what every player reports of its own link, in bytes a second."""

    tls: ssl.SSLContext
    recorder: Recorder
    show: str
    link_rate: int


class Player:
    def __init__(self, setting: Setting, name: str, ticket: str) -> None:
        self.setting = setting
        self.name = name
        self.ticket = ticket
        self.random = random.Random(name)
        self.playback = Playback(self.random.gauss(0, 40))
        self.seals: dict[int, list[bytes]] = {}
        self.rooms: dict[str, int] = {}
        self.links = 0
        self.abilities: list[str] = []
        self.camera = 0
        self.round_trip_ms = 0
        self.unsaved: dict[str, bytes] = {}
        self.sent_at: dict[str, int] = {}
        self._viewing = random.getrandbits(64)
        self._chunks = 0

    def log(self, event: Event) -> None:
        self.setting.recorder.add(self.name, event)

    def cut_chunk(self) -> None:
        """Queues the last second of the head's trace."""
        end_ms = self.playback.playhead().position_ms
        times = range(max(0, end_ms - 1000), end_ms + 1, 50)
        samples = [(ms, self.playback.yaw(ms)) for ms in times]
        chunk = wire.chunk(self._viewing, self._chunks, samples)
        self._chunks += 1
        key = sha256(chunk).hexdigest()
        self.unsaved[key] = chunk
        self.log(Uploaded(now(), key))

    def chunks_to_send(self) -> list[bytes]:
        t = now()
        oldest = list(self.unsaved)[:MOST_IN_FLIGHT]
        due = [key for key in oldest if t - self.sent_at.get(key, 0) >= RESEND_AFTER]
        self.sent_at.update(dict.fromkeys(due, t))
        return [self.unsaved[key] for key in due]

    def settle(self, key: str, outcome: int) -> None:
        if outcome != wire.RETRY:
            self.unsaved.pop(key, None)
            self.sent_at.pop(key, None)
