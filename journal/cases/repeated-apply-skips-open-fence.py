#!/usr/bin/env python3
"""B3, G2, and docs/design/machines.md: 'Until [the fence is closed] map apply does not confirm its map.'

Trigger: one partition cuts the machine s1 and the second group of registrars off from the rest. The operator takes s1 out of the map with
'map apply --stopped s1', which rightly exits with 3, since the second group has not fenced it. Then the same file is applied again without
the option. With --control it is repeated with the option.
Cause: StoppedNodes.registrarsYetToHold looks only at the machines on this command line, and not at the open fences in the log. On a repeat
MapRollOut.checkNodes returns early, and lackingTheEntry leaves out nodes that the new map lacks. So confirmDivision confirms the map, s2 takes
the whole link (a Fences.Raise has no 'waiting'), and s1 goes on granting its half. It needs root and a private network.
"""
import os, sys, harness
sys.path.append(os.path.join(os.path.dirname(harness.__file__), "suspected"))
from suspects_kit import *

LINK, SECOND = 100, ("registrar4", "registrar5", "registrar6")
OTHERS = ("origin1", *REGISTRARS, "s2")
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
must(LUMEN, "publish", c.file, "encore", "--seconds", 150)
start_apart(c, *OTHERS, *SECOND, *STORES, "s1")
c.ready()
tickets = [c.sell(f"v{n}", life_s=3600) for n in range(24)]
must(LUMEN, "warm", c.file, "encore")
early = [Granted(c, it, "s1", counter=next(counters), rate=2_000_000) for it in tickets[:10]]


async def watch():
    await asyncio.gather(*(it.play(145) for it in early))
threading.Thread(target=lambda: asyncio.run(watch()), daemon=True).start()
need(until(lambda: all(it.welcomed for it in early), 20), "s1 does not admit its viewers")
cut(c, ("s1", *SECOND), (*OTHERS, *STORES))
for node in ("s1", *SECOND):  # The operator's machine is on the first group's side.
    need(subprocess.run(f"nft add rule inet lumen_case out meta skgid 0 tcp dport {c.port(node)} drop".split()).returncode == 0, "nft")
describe(draft := c.folder + "/next.yaml", "s2")
status, text = run(LUMEN, "map", "apply", draft, "--stopped", "s1")
say("map apply --stopped s1:", status, one_line(text))
need(status == 3 and "give no seats" in text, "the first command did not wait for the fence")
status, text = run(LUMEN, "map", "apply", draft, *["--stopped", "s1"][:2 * CONTROL])
say("repeated:", status, one_line(text))
time.sleep(2)


async def crowd():
    lights = [Granted(c, it, "s2", counter=next(counters), rate=2_000_000) for it in tickets[10:]]
    Granted.grants.clear()
    await asyncio.gather(*(it.play(15) for it in lights))
    say("goodbyes:", collections.Counter((it.site, it.goodbye or it.error) for it in lights))
asyncio.run(crowd())
grants = list(Granted.grants)
need(grants and all(abs(it[0] - time.monotonic()) < 30 for it in grants), "no grants on this host's clock")
steps, link = collections.Counter(), LINK * 125_000 * 0.02
for start, end, rate, _ in grants:
    steps[round(start, 6)] += rate / link
    steps[round(end, 6)] -= rate / link
times = sorted(steps)
shares = list(itertools.accumulate(steps[at] for at in times))
over = sum(after - at for at, after, share in zip(times, times[1:], shares) if share > 1)
finish(max(shares) <= 1, f"live grants peaked at {max(shares):.0%} of the link, and were above the whole link for {over:.1f} s of 15; "
       f"grants by machine: {dict(collections.Counter(it[3] for it in grants))}")
