"""Stands at a site's cluster port, and spoils some of the media that sites send each other.

It holds the nodes' keys, so the wrong bytes come over good TLS, as from an owner with bad memory.
Arguments: the keys folder, the site, its address, and a file that gains a byte for each flip.
"""

import asyncio
import random
import ssl
import sys
from contextlib import closing, suppress
from functools import cache
from pathlib import Path
from typing import IO

HIDDEN_PORT = 7000  # where the site itself listens
MEDIA_LANE = b"\1"  # the first byte of such a connection; frames of a u32 length follow
LONGEST_REQUEST = 1000
SPOILED_SHARE = 0.1


@cache
def _tls(keys: Path, node: str | None, purpose: ssl.Purpose) -> ssl.SSLContext:
    context = ssl.create_default_context(purpose, cafile=keys / "public/ca.pem")
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.verify_mode = ssl.CERT_OPTIONAL  # which a client takes as required
    if node:
        context.load_cert_chain(keys / f"nodes/{node}.pem")
    return context


async def _pass_on(
    source: asyncio.StreamReader, sink: asyncio.StreamWriter, flips: IO[bytes] | None
) -> None:
    with closing(sink), suppress(OSError, EOFError):
        while piece := await (source.readexactly(4) if flips else source.read(65536)):
            if flips:
                piece += await source.readexactly(int.from_bytes(piece))
                if len(piece) > LONGEST_REQUEST and random.random() < SPOILED_SHARE:
                    piece = piece[:-1] + bytes([piece[-1] ^ 1])
                    flips.write(b".")
            sink.write(piece)
            await sink.drain()


async def _serve(keys: Path, site: str, address: str, flips: IO[bytes]) -> None:
    host, port = address.split(":")
    tasks = set()  # the loop alone would let a waiting one be collected

    async def relay(asks: asyncio.StreamReader, caller: asyncio.StreamWriter) -> None:
        tasks.add(asyncio.current_task())
        subject = (caller.get_extra_info("peercert") or {}).get("subject", [])
        name = dict(part[0] for part in subject).get("commonName")
        with closing(caller), suppress(OSError, EOFError):
            first, tls = await asks.readexactly(1), _tls(keys, name, ssl.Purpose.SERVER_AUTH)
            answers, node = await asyncio.open_connection(host, HIDDEN_PORT, ssl=tls)
            node.write(first)
            spoils = flips if first == MEDIA_LANE else None
            await asyncio.gather(_pass_on(asks, node, spoils), _pass_on(answers, caller, spoils))

    tls = _tls(keys, site, ssl.Purpose.CLIENT_AUTH)
    await (await asyncio.start_server(relay, host, int(port), ssl=tls)).serve_forever()


if __name__ == "__main__":
    with open(sys.argv[4], "ab", buffering=0) as tally:
        asyncio.run(_serve(Path(sys.argv[1]), sys.argv[2], sys.argv[3], tally))
