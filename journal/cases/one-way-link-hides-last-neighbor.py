#!/usr/bin/env python3
"""RO3: a restart of the whole fleet stops before it would take a site whose last neighbor is down.

Trigger: s1's only neighbor is s2, which is down and named with --skip. s3 lists s1 as its neighbor, but s1 does not list s3, as 'validate' allows.
With --control s3 has no link to s1, and the command stops before s1.
Cause: RollOutPlan.standIns uses FleetMap.beside, which holds the links of both directions. So RollOut.canSpare takes s3, to which s1's drain
sends nobody, for s1's stand-in.
"""
import sys, os, harness
sys.path.append(os.path.join(os.path.dirname(harness.__file__), "restores"))
from keeper_kit import *

c = Club(sites=3)
links = iter(["[s2]", "[s1]", "[]" if CONTROL else "[s1]"])
c.write(re.sub(r"neighbors: \[.*\]", lambda _: "neighbors: " + next(links), c.text()))
c.publish(seconds=300)
c.start(*REGISTRARS, *STORES, *ORIGINS, "s1", "s2", "s3")
c.ready()
c.kill("s2")
viewer = Viewer(c, c.sell("ann"), c.url("s1"), c.url("s2"))
need(viewer.plays(), "ann does not play")
time.sleep(5)
before, first, ending = viewer.now["stalled"], c.nodes["s1"], threading.Event()


def supervise():
    while not ending.wait(0.3):
        c.start(*(node for node, process in c.nodes.items() if process.poll() is not None))
keeper = threading.Thread(target=supervise, daemon=True)
keeper.start()
skipped = ",".join(("s2", *REGISTRARS, *STORES, *ORIGINS))  # The others only to save time.
status, text = run("restart", c.file, "--skip", skipped, "--timeout-s", 60 if not CONTROL else 10)
ending.set()
keeper.join()
finish(first.poll() is None, f"restart exited with {status}, s1 was {'left alone' if first.poll() is None else 'restarted'}, "
       f"and its viewer stalled for {viewer.now['stalled'] - before:.1f} s: {one_line(text)}")
