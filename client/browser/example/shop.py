#!/usr/bin/env python3
"""Sells one show, and plays it in its own page. It takes no money, and listens on loopback."""

import argparse
import json
import ssl
import urllib.error
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("origin", help="such as http://127.0.0.1:7100")
parser.add_argument("show", help="its title or id")
parser.add_argument("--keys", type=Path, required=True, help="the cluster's keys folder")
parser.add_argument("--web", type=Path, required=True, help="the folder that has lumen.js")
parser.add_argument("--port", type=int, default=8000)
options = parser.parse_args()

HERE = Path(__file__).parent
FILES = {
    "/": (HERE / "index.html", "text/html; charset=utf-8"),
    "/shop.js": (HERE / "shop.js", "text/javascript"),
    "/shop.css": (HERE / "shop.css", "text/css"),
    "/lumen.js": (options.web / "lumen.js", "text/javascript"),
}
# All that the player needs of a page's policy. Name your hosts in place of the schemes.
POLICY = (
    "default-src 'self'; worker-src blob:; "
    "connect-src 'self' ws: wss: http: https:; media-src http: https:"
)
MOST_NAME_BYTES = 128


def sell(viewer: str) -> bytes:
    """The token stays here. The page gets only what its player needs."""
    token = (options.keys / "operator/tickets-token").read_text().strip()
    order = json.dumps({"show": options.show, "viewers": [viewer]}).encode()
    headers = {"Authorization": f"Bearer {token}"}
    request = urllib.request.Request(f"{options.origin}/v1/tickets", order, headers)
    secure = options.origin.startswith("https:")
    trust = ssl.create_default_context(cafile=options.keys / "public/ca.pem") if secure else None
    with urllib.request.urlopen(request, timeout=10, context=trust) as answer:
        sale = json.load(answer)
    return json.dumps({"ticket": sale["tickets"][0], "sites": sale["sites"][0]}).encode()


class Shop(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        path = self.path.partition("?")[0]
        if path in FILES:
            file, kind = FILES[path]
            self.answer(200, kind, file.read_bytes())
        else:
            self.answer(404, "text/plain", b"There is no such page.")

    def do_HEAD(self) -> None:
        self.do_GET()

    def do_POST(self) -> None:
        """A real shop takes the viewer's name from its own accounts, after the payment."""
        try:
            size = int(self.headers.get("Content-Length", 0))
            if not 0 < size <= MOST_NAME_BYTES:
                raise ValueError(f"A name has 1 to {MOST_NAME_BYTES} bytes.")
            self.answer(200, "application/json", sell(self.rfile.read(size).decode()))
        except urllib.error.HTTPError as refusal:
            self.answer(refusal.code, "text/plain; charset=utf-8", refusal.read())
        except ValueError as mistake:
            self.answer(400, "text/plain; charset=utf-8", str(mistake).encode())
        except OSError as trouble:
            self.answer(502, "text/plain; charset=utf-8", f"Nothing was sold: {trouble}".encode())

    def answer(self, status: int, kind: str, body: bytes) -> None:
        self.send_response(status)
        self.send_header("Content-Type", kind)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("Content-Security-Policy", POLICY)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)


server = ThreadingHTTPServer(("127.0.0.1", options.port), Shop)
print(f"The shop is at http://localhost:{server.server_port}/", flush=True)
server.serve_forever()
