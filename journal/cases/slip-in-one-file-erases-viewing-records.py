#!/usr/bin/env python3
"""T19 and V4: keep_traces_days "counts once two stores have agreed on it..., so a slip in one file erases nothing" (docs/tasks/traces.md).

Trigger: the cluster keeps traces for 90 days, and has 20 days old traces and viewing records. The file of one machine, which runs a site and a
store, says 9 in place of 90 for 90 s, and is then mended. The traces stay, and the site's records are gone for good. With --control there is no slip.
Cause: ViewingDesk gives Retention.due the site's own setting, and that only waits until it has stood for 60 looks. It asks no other node, though
the stores' ClockReading, which StoreClocks fetches anyway, carries their setting.
The 20 days pass while the nodes are stopped: they start again with both clocks that much later. It needs root and faketime.
"""
import sys, os, harness
sys.path.append(os.path.join(os.path.dirname(harness.__file__), "restores"))
from keeper_kit import *

need(shutil.which("faketime"), "faketime is missing")
NODES, DAYS = (*REGISTRARS, *STORES, "origin1", "s1"), 20
c = Club()
c.write("keep_traces_days: 90\n" + c.text())
c.publish()
c.start(*NODES)
c.ready()
saved = c.save(people("ann", 5))


def listed():
    status, text = run("viewings", c.file, "--json")
    need(status == 0, text)
    return {json.loads(line)["viewer"] for line in text.splitlines() if line.startswith("{")}


time.sleep(15)
c.term()
seconds, own = str(DAYS * 86400), shutil.copy(c.file, c.folder + "/one-machine.yaml")
later = ("unshare", "--time", "--fork", "--monotonic", seconds, "--boottime", seconds,
         "env", "FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_FORCE_MONOTONIC_FIX=0", "faketime", "-m", "-f", f"+{DAYS}d")
for node in NODES:
    c.start(node, wrap=later, file=own if node in ("s1", "traces1") else c.file)
c.ready()
before = listed()
need(len(before) == 5, f"records before the slip: {before}")
for days, wait in (90 if CONTROL else 9, 90), (90, 3):
    open(own + ".new", "w").write(c.text().replace("keep_traces_days: 90", f"keep_traces_days: {days}"))
    os.rename(own + ".new", own)
    time.sleep(wait)
after, (status, held, _) = listed(), c.export()
finish(after == before and held == saved, f"{len(after)} of {len(before)} viewers' records are left, and {len(held)} of {len(saved)} chunks (export: {status})")
