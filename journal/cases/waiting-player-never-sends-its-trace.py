#!/usr/bin/env python3
"""J4, P29: a player resends unsaved trace until it hears saved or refused, close() waits up to 2 s for that, and a standby that names upload gets receipts.

Trigger: a viewer's site crashes, and its only neighbor is full even for last resorts, so the viewer plays out its buffer and waits in line there, on an open
standby. All trace stores are well. The viewer gives up and closes the player. None of the trace since the crash was ever sent; it is thrown away.
Cause: UploadRoute.tick returns at once while there is no playing connection ("the search for a site to play at comes first"), even in Player.leave,
although the refused connection is kept as a standby that takes uploads.
With --control the neighbor has room."""
import os, sys
sys.path += [os.path.join(folder, "places") for folder in sys.path]
from core_kit import *


def narrow(spec):
    spec["steering"] = "off"
    spec["sites"][1]["link_mbps"] = 200 if CONTROL else 6


club = Club({"stage": ["--seconds", 120]}, sites=2, scale=0.1, viewer_rtt_ms=0, origin_rtt_ms=0, skip=["origin2"], edit=narrow)
crowd, others = Crowd(club), [f"other{n}" for n in range(7)]
for name, ticket in club.sell(others + ["ann"], "stage").items():
    crowd.open(name, ticket, ["stage"], "s1", "s2")
time.sleep(12)
club.kill("s1")
time.sleep(22)
waiting = [name for name in others + ["ann"] if crowd.stats(name)["site"] == ""]
need(CONTROL or waiting, "the neighbor took everybody")
name = (waiting or ["ann"])[0]
crowd.close(name)
time.sleep(3)
events = crowd.end()[name]
closed_at, _, closed = next(e for e in events if e[1] == "closed")
answers = sum(word == "ready" and closed_at - 10 < at < closed_at for at, word, _ in events)
sent = sum(word == "upload" and at > club.faults[-1][0] for at, word, _ in events)
finish(closed[3] == "0", f"{len(waiting)} wait in line; one closes, and {closed[3]} chunks are thrown away. It sent {sent} since the crash, and the neighbor answered its standby {answers} times in the last 10 s")
