"""Every way in which a ticket gets something. Each returns what came back, and records nothing."""

import asyncio
import http.client
import json
import random
import re
import ssl
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple
from urllib.parse import urljoin

from conformance.client import wire
from conformance.client.websocket import WebSocket
from conformance.record import now
from conformance.shop.events import NO_VERDICT, REFUSED, SERVED

PATIENCE_S = 2.5
PASS_WITHIN_S = 8
ADDRESSES = {"NO": "127.0.0.1", "US": "127.0.0.2", "": "127.0.0.3"}
WELCOME, HEAD, RECEIPT, RENEWED, GOODBYE, READY = 1, 4, 10, 11, 12, 13
PLAIN_SEGMENT_S = 4


class Answer(NamedTuple):
    """`token` is a pass or a signed path that came with it."""

    verdict: str
    said: str = ""
    seconds: list[int] = []
    token: str = ""


class Caller(NamedTuple):
    """`second` is the part of the show that it asks for."""

    tls: ssl.SSLContext
    address: str
    country: str
    token: str
    camera: int
    second: int

    def play(self) -> Answer:
        """Takes the first three segments' heads."""
        heads: list[int] = []

        def take(kind: int, fields: wire.Reader, _: WebSocket) -> Answer | None:
            heads.extend([fields.number(4)] if kind == HEAD else [])
            return Answer(SERVED) if len(heads) >= 3 else None

        answer = self._dial(now(), "", take, PATIENCE_S)
        return Answer(SERVED, answer.said, heads) if heads else answer

    def get_pass(self) -> Answer:
        def take(kind: int, fields: wire.Reader, _: WebSocket) -> Answer | None:
            return Answer(SERVED, token=fields.text()) if kind == RENEWED else None

        return self._dial(now(), "", take, PASS_WITHIN_S)

    def upload(self) -> Answer:
        """On a standby. A chunk that is refused for good is no verdict on the ticket."""
        samples = [(self.second * 1000 + ms, 10.0) for ms in range(0, 4000, 50)]
        chunk = wire.chunk(random.getrandbits(64), 0, samples)

        def take(kind: int, fields: wire.Reader, socket: WebSocket) -> Answer | None:
            if kind == READY:
                socket.send(wire.upload(chunk))
            elif kind == RECEIPT:
                outcome = fields.take(33)[-1]
                return Answer(SERVED if outcome == wire.SAVED else NO_VERDICT, f"receipt {outcome}")
            return None

        return self._dial(0, ",standby,upload", take, PATIENCE_S)

    def about(self) -> Answer:
        answer, body = self._get(f"/v1/about?ticket={self.token}&camera={self.camera}")
        songs = json.loads(body)["songs"] if body else []
        ends = [second for song in songs for second in (song["from_s"], song["until_s"] - 1)]
        return answer._replace(seconds=ends)

    def captions(self) -> Answer:
        answer, body = self._get(f"/v1/about/captions/en?ticket={self.token}")
        return answer._replace(seconds=list(map(int, re.findall(rb"second (\d+)", body))))

    def thumbnail(self) -> Answer:
        query = f"ticket={self.token}&at_s={self.second}&camera={self.camera}"
        return self._get(f"/v1/about/thumbnail?{query}")[0]

    def master(self) -> Answer:
        answer, body = self._get(f"/v1/plain/{self.token}/{self.camera}/master.m3u8")
        found = re.search(rb"eyJ[\w.-]+", body)
        return answer._replace(token=found[0].decode() if found else "")

    def playlist(self) -> Answer:
        answer, body = self._get(f"/v1/plain/{self.token}/{self.camera}/768.m3u8")
        return answer._replace(seconds=_spans(list(map(int, re.findall(rb"-(\d+)\.m4s", body)))))

    def segment(self) -> Answer:
        number = self.second // PLAIN_SEGMENT_S
        answer, _ = self._get(f"/v1/plain/{self.token}/{self.camera}/768-{number}.m4s")
        return answer._replace(seconds=_spans([number] * (answer.verdict == SERVED)))

    def signed(self) -> Answer:
        return self._get(self.token)[0]

    def _get(self, path: str) -> tuple[Answer, bytes]:
        connection = http.client.HTTPSConnection(
            self.address, timeout=PATIENCE_S, context=self.tls,
            source_address=(ADDRESSES[self.country], 0),
        )
        try:
            connection.request("GET", path)
            response = connection.getresponse()
            body = response.read()
        except (OSError, http.client.HTTPException) as error:
            return Answer(NO_VERDICT, str(error)), b""
        finally:
            connection.close()
        if response.status in (200, 302):
            location = response.getheader("Location")
            return Answer(SERVED, token=urljoin(path, location) if location else ""), body
        said = f"{response.status} {body.decode(errors='replace').strip()}"
        return Answer(REFUSED if response.status == 403 else NO_VERDICT, said), b""

    def _dial(
        self, counter: int, can: str, take: Callable[[int, wire.Reader, WebSocket], Answer | None],
        patience_s: float,
    ) -> Answer:
        playhead, link = wire.Playhead(1, self.second * 1000, -1, self.second), wire.Link(0, 1, 0)
        hello = wire.hello(counter, random.getrandbits(64), wire.LAST_RESORT, playhead, link, 5)
        path = f"/v1/play?ticket={self.token}&hello={hello}&can=video3,range{can}"
        path += f"&camera={self.camera}" if self.camera else ""

        async def converse() -> Answer:
            answers: asyncio.Queue[Answer] = asyncio.Queue()

            def hear(message: bytes) -> None:
                kind, fields = message[0], wire.Reader(message[1:])
                if answer := _goodbye(fields) if kind == GOODBYE else take(kind, fields, socket):
                    answers.put_nowait(answer)

            def end() -> None:
                answers.put_nowait(Answer(NO_VERDICT, "closed"))

            socket = WebSocket(self.address, path, hear, end)
            host, port = self.address.split(":")
            with suppress(OSError):
                async with asyncio.timeout(patience_s):
                    try:
                        await asyncio.get_running_loop().create_connection(
                            lambda: socket, host, int(port), ssl=self.tls,
                            local_addr=(ADDRESSES[self.country], 0),
                        )
                        return await answers.get()
                    finally:
                        socket.abort()
                        await asyncio.sleep(0.001)
            return Answer(NO_VERDICT, "no answer")

        return asyncio.run(converse())


def _goodbye(fields: wire.Reader) -> Answer:
    reason, _ = fields.numbers("BQ")
    verdict = REFUSED if reason in (wire.BAD_TICKET, wire.UNKNOWN_SHOW) else NO_VERDICT
    return Answer(verdict, f"goodbye {reason} {fields.text()}")


def _spans(plain_segments: list[int]) -> list[int]:
    """The first and the last second that they cover."""
    if not plain_segments:
        return []
    return [min(plain_segments) * PLAIN_SEGMENT_S, (max(plain_segments) + 1) * PLAIN_SEGMENT_S - 1]


AT_SITES = [Caller.play, Caller.upload, Caller.about, Caller.captions, Caller.thumbnail]
AT_ORIGINS = [Caller.master, Caller.playlist, Caller.segment]
