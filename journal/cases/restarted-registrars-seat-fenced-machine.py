#!/usr/bin/env python3
"""B3, G2: live grants on a link never exceed it, even in a partition. Every word of the operator's is true here.

Trigger: as in suspected/skipped-machine-overbooks-link, the log is restored and rebuilt without s1, which is cut off and has the whole link.
The second group of registrars is down then, so the operator names it with 'map apply --stopped', as s2's warning says. Later those registrars
start again, on s1's side of the partition. With --control they reach the first group.
Cause: StoppedNodes.raise commits a Fences.Hold for a stopped registrar, which closes the fence, but that registrar has nothing on its disk.
FenceKeeper starts from its old file, and Registrar gives seats without ever having read the log's fences. It needs root and a private network.
"""
import os, sys, harness
sys.path.append(os.path.join(os.path.dirname(harness.__file__), "suspected"))
from suspects_kit import *

private_memory()
LINK, SECOND = 100, ("registrar4", "registrar5", "registrar6")
RESTORED = ("origin1", *REGISTRARS, "s2")
c = Club(sites=2)
c.ports = {node: c.first + 20 + n for n, node in enumerate(SECOND)}
members = lambda nodes: [{"id": node, "address": f"127.0.0.1:{c.port(node)}"} for node in nodes]
edges = lambda *nodes: [it | {"viewer_address": f"127.0.0.1:{c.port(it['id']) + 1}", "cache_memory_mb": 128} for it in members(nodes)]


def describe(file, *machines):
    spec = {"security": "plain", "byte_scale": 0.02, "origins": members(["origin1"]), "trace_groups": [{"members": members(STORES)}],
            "registrar_groups": [{"members": members(REGISTRARS)}, {"members": members(SECOND)}],
            "sites": [{"id": "oslo", "link_mbps": LINK, "capacity": 24, "edges": edges(*machines)}]}
    open(file, "w").write("".join(f"{key}: {json.dumps(value)}\n" for key, value in spec.items()))


class Granted(Light):
    """Notes each grant as (from, until, bytes a second, machine)."""
    grants = []

    async def hear(self):
        if not hasattr(self.reader, "tapped"):
            self.reader.tapped = self.reader.readexactly

            async def tap(size):
                data = await self.reader.tapped(size)
                if size > 24 and size < 40 and data[0] == 3:
                    _, start, length, count = struct.unpack(">QqII", data[1:25])
                    self.grants.append((start / 1e6, (start + length) / 1e6, count * 1e6 / length, self.site))
                return data
            self.reader.readexactly = tap
        await super().hear()


describe(c.file, "s1", "s2")
must(LUMEN, "keys", "issue", c.file)
must(LUMEN, "publish", c.file, "encore", "--seconds", 40)
start_apart(c, *RESTORED, *SECOND, *STORES, "s1")
c.ready()
tickets = [c.sell(f"v{n}", life_s=3600) for n in range(24)]
must(LUMEN, "warm", c.file, "encore")
restore = c.copy_data(*RESTORED, *STORES)
c.term("s2")
describe(draft := c.folder + "/next.yaml", "s1")
must(LUMEN, "map", "apply", draft, "--stopped", "s2")
time.sleep(2)


def part(*far):
    """The operator's machine is on the first group's side."""
    cut(c, far, (*RESTORED, *STORES))
    for node in far:
        need(subprocess.run(f"nft add rule inet lumen_case out meta skgid 0 tcp dport {c.port(node)} drop".split()).returncode == 0, "nft")


part("s1")
c.kill("origin1", *REGISTRARS, *STORES, *SECOND)
restore()
reboot()
start_apart(c, *RESTORED, *STORES)
listens(c, "origin1", *REGISTRARS, "s2")
time.sleep(3)
say("control rebuild:", one_line(must(LUMEN, "control", "rebuild", c.file, "--skip-silent")))
until(lambda: "map apply --stopped" in json.dumps(c.status("s2")), 30)
say("s2 warns:", c.status("s2").get("warnings"))
status, text = run(LUMEN, "map", "apply", c.file, "--stopped", ",".join(SECOND))
say("map apply --stopped:", status, one_line(text))
need(until(lambda: is_ready(c, "s2") and "have fenced" not in json.dumps(c.status("s2")), 30), "the fence does not close")
if not CONTROL:
    part("s1", *SECOND)
start_apart(c, *SECOND)
need(until(lambda: subprocess.getoutput("ss -Hltn").count(":") and all(f":{c.port(n)} " in subprocess.getoutput("ss -Hltn") for n in SECOND), 60), "they do not start")
time.sleep(10)


async def crowd():
    lights = [Granted(c, it, "s1" if n < 16 else "s2", counter=next(counters), rate=2_000_000) for n, it in enumerate(tickets)]
    await asyncio.gather(*(it.play(15) for it in lights))
    say("goodbyes:", collections.Counter((it.site, it.goodbye or it.error) for it in lights))
asyncio.run(crowd())
need(Granted.grants and all(abs(it[0] - time.monotonic()) < 30 for it in Granted.grants), "no grants on this host's clock")
steps, link = collections.Counter(), LINK * 125_000 * 0.02
for start, end, rate, _ in Granted.grants:
    steps[round(start, 6)] += rate / link
    steps[round(end, 6)] -= rate / link
times = sorted(steps)
shares = list(itertools.accumulate(steps[at] for at in times))
over = sum(after - at for at, after, share in zip(times, times[1:], shares) if share > 1)
finish(max(shares) <= 1, f"live grants peaked at {max(shares):.0%} of the link, and were above the whole link for {over:.1f} s of 15; "
       f"grants by machine: {dict(collections.Counter(it[3] for it in Granted.grants))}")
