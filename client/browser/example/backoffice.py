#!/usr/bin/env python3
"""Sells a ticket, plays it, reports on it and refunds it, with no operator's token."""

import argparse
import json
import shlex
import ssl
import subprocess
import urllib.parse
import urllib.request
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import Any

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("origin", help="such as https://127.0.0.1:7100")
parser.add_argument("show", help="its title or id")
parser.add_argument("viewer")
parser.add_argument("--keys", type=Path, required=True, help="has the CA and two tokens")
parser.add_argument("--player", required=True, help="a command that takes a ticket, site and CA")
options = parser.parse_args()
AUTHORITY = options.keys / "public/ca.pem"


def ask(credential: str, path: str, body: object = None) -> Any:
    token = (options.keys / f"operator/{credential}-token").read_text().strip()
    data = None if body is None else json.dumps(body).encode()
    headers = {"Authorization": f"Bearer {token}"}
    request = urllib.request.Request(options.origin + path, data, headers)
    trust = ssl.create_default_context(cafile=AUTHORITY)
    with urllib.request.urlopen(request, timeout=120, context=trust) as answer:
        return json.load(answer)


def viewings(**query: str) -> Iterator[Any]:
    while True:
        page = ask("reports", "/v1/viewings?" + urllib.parse.urlencode(query))
        for why in page["missing"]:
            print("Records are missing:", why)
        yield from page["viewings"]
        if "next" not in page:
            return
        query["page"] = page["next"]


def play(sale: Any) -> bool:
    command = [*shlex.split(options.player), sale["tickets"][0], sale["sites"][0][0], AUTHORITY]
    return subprocess.run(command, capture_output=True).returncode == 0


order = str(uuid.uuid4())
sale = ask("tickets", "/v1/tickets", {"show": options.show, "viewers": [options.viewer],
                                      "order": order})
print("The ticket", "played." if play(sale) else "did not play.")

for viewing in viewings(viewer=options.viewer):
    if viewing.get("order") == order:
        print(f"The order has played the seconds {viewing.get('played', [])}.")
for song in ask("reports", f"/v1/shows/{sale['show']}/plays")["songs"]:
    print(f"Plays of {song['title']}: {song['plays']}")
for second in ask("reports", f"/v1/shows/{sale['show']}/heat?until_s=60")["maps"][:1]:
    tile = second["shares"].index(max(second["shares"]))
    print(f"At {second['at_s']} s people looked most at row {tile // 12}, column {tile % 12}.")

unconfirmed = ask("tickets", "/v1/refunds", {"order": order})["in_doubt"]
print("Refunded.", *unconfirmed)
print("The ticket", "still plays." if play(sale) else "no longer plays.")
