"""The operator's HTTPS calls: tickets, readiness, and reading the trace stores back."""

import http.client
import json
import ssl
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from hashlib import sha256

from conformance.client.player import Setting
from conformance.client.wire import Reader
from conformance.cluster import Cluster
from conformance.record import Listed, Recorder, Stored, now

VIEWER_LINK_MBPS = 50


class Operator:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.credential = (cluster.keys / "operator/token").read_text().strip()
        self.tls = self.new_tls()

    def new_tls(self) -> ssl.SSLContext:
        return ssl.create_default_context(cafile=self.cluster.keys / "public/ca.pem")

    def setting(self, recorder: Recorder, show: str) -> Setting:
        rate = int(VIEWER_LINK_MBPS * 125_000 * self.cluster.byte_scale)
        return Setting(self.tls, recorder, show, rate)

    def request(
        self, node: str, path: str, bearer: str | None, body: object = None, patience_s: float = 20,
        method: str = "",
    ) -> tuple[int, bytes]:
        """By default a GET, or a POST of the body as JSON."""
        address = self.cluster.addresses[node]
        connection = http.client.HTTPSConnection(address, timeout=patience_s, context=self.tls)
        try:
            connection.request(
                method or ("GET" if body is None else "POST"), path,
                None if body is None else json.dumps(body),
                {"Authorization": f"Bearer {bearer}"} if bearer else {},
            )
            response = connection.getresponse()
            return response.status, response.read()
        finally:
            connection.close()

    def call(self, node: str, path: str, body: object = None) -> bytes:
        status, answer = self.request(node, path, self.credential, body)
        if status != 200:
            raise OSError(f"{node} answered {path} with {status}: {answer.decode().strip()}")
        return answer

    def tickets(self, title: str, viewers: list[str], life_s: int = 3600) -> tuple[str, list[str]]:
        """The show's id, and a ticket for each viewer."""
        body = {"show": title, "viewers": viewers, "life_s": life_s}
        answer = json.loads(self.call(self.cluster.origins[0], "/v1/tickets", body))
        return answer["show"], answer["tickets"]

    def await_ready(self, nodes: list[str], patience_s: float = 120) -> None:
        until = time.monotonic() + patience_s
        for node in nodes:
            while True:
                try:
                    self.call(node, "/ready")
                    break
                except OSError as error:
                    if time.monotonic() > until:
                        raise OSError(f"{node} is not ready: {error}") from error
                    time.sleep(0.2)

    def read_back(self, recorder: Recorder) -> None:
        for store, chunks in self.stored_chunks().items():
            for chunk in chunks:
                recorder.add(store, chunk)

    def read_viewings(self, recorder: Recorder) -> None:
        self.await_ready(list(self.cluster.sites))
        for site in self.cluster.sites:
            lines = self.call(site, "/v1/viewings").splitlines()
            viewers = {json.loads(line)["viewer"] for line in lines}
            recorder.add(site, Listed(now(), sorted(viewers)))

    def stored_chunks(self) -> dict[str, list[Stored]]:
        self.await_ready(self.cluster.stores)
        with ThreadPoolExecutor() as threads:
            contents = threads.map(lambda store: list(self._chunks_of(store)), self.cluster.stores)
        return dict(zip(self.cluster.stores, contents))

    def _chunks_of(self, store: str) -> Iterator[Stored]:
        after = b""
        while page := self.call(store, "/v1/traces" + (f"?after={after.hex()}" if after else "")):
            entries = Reader(page)
            while entries.left():
                show, viewer = entries.take(32), entries.take(entries.number(2))
                chunk = entries.take(entries.number(2))
                owner = show + len(viewer).to_bytes(2, "big") + viewer
                if chunk:
                    digest = sha256(chunk).digest()
                    after = b"e\1" + owner + chunk[1:13] + digest
                    yield Stored(now(), show.hex(), viewer.decode(), digest.hex())
                else:
                    after = b"e\0" + owner
