"""A playhead that holds still while a base layer is missing, and the head that watches it."""

from collections.abc import Callable

from conformance.client.wire import Playhead, Window
from conformance.record import SECOND, Started, now

LEAD = 2 * SECOND
HERD_PERIOD_MS = 11_000
HERD_TURN_MS = 4_000


class Playback:
    def __init__(self, resting_yaw: float) -> None:
        self.held: set[int] = set()
        self.levels: dict[int, bytearray] = {}
        self.segments = 1 << 31  # until a manifest tells
        self.sought_at = 0
        self.key_segment: Callable[[int], int] = lambda segment: segment
        self._resting_yaw = resting_yaw
        self._epoch = 0
        self._position_us = 0
        self._moves_from: int | None = None

    def seek(self, position_ms: int) -> Started:
        self._epoch += 1
        self.sought_at = now()
        self._position_us = position_ms * 1000
        self.held.clear()
        self.levels.clear()
        return self.play(LEAD)

    def play(self, delay: int = 0) -> Started:
        t = now()
        self._moves_from = t + delay
        return Started(t, t + delay, self._position_us // 1000)

    def pause(self) -> None:
        self.playhead()
        self._moves_from = None

    def playhead(self) -> Playhead:
        t = now()
        missing = self.key_segment(self._position_us // SECOND)
        while missing in self.held:
            missing += 1
        if self._moves_from is not None and t > self._moves_from:
            limit = max(self._position_us, missing * SECOND)
            self._position_us = min(self._position_us + t - self._moves_from, limit)
            self._moves_from = t
        if self._moves_from is None or self._position_us >= self.segments * SECOND:
            wait_ms = -1
        else:
            wait_ms = (self._moves_from - t) // 1000
        return Playhead(self._epoch, self._position_us // 1000, wait_ms, missing)

    def held_tiles(self) -> tuple[int, bytes]:
        """The playhead's segment, and each tile's level in that one and the next two."""
        first = self.playhead().position_ms // 1000
        return first, b"".join(self.levels.get(first + n, bytes(72)) for n in range(3))

    def yaw(self, position_ms: int) -> float:
        """Every head turns by 120 degrees at the same media time, and later turns back."""
        turned = position_ms % HERD_PERIOD_MS >= HERD_PERIOD_MS - HERD_TURN_MS
        return (self._resting_yaw + 120 * turned + 180) % 360 - 180

    def windows(self, playhead: Playhead) -> list[Window]:
        """Wants a block of 5 x 4 tiles, for the rest of this segment and all of the next."""
        if playhead.wait_ms < 0:
            return []
        column = int(self.yaw(playhead.position_ms) + 180) // 30
        weights = {
            row * 12 + (column + side) % 12: 198 - 12 * abs(side) - 16 * (row in (1, 4))
            for row in range(1, 5)
            for side in range(-2, 3)
        }
        boundary = (playhead.position_ms // 1000 + 1) * 1000
        windows = [
            Window(playhead.position_ms, boundary - playhead.position_ms, weights),
            Window(boundary, 1000, weights),
        ]
        return [window for window in windows if window.start_ms < self.segments * 1000]
