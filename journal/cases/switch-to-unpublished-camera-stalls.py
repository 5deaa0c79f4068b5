#!/usr/bin/env python3
"""B8, P6, EM14, EM17: at a switch the old camera plays on, and with an unpublished camera the player stays; no stall while the viewer's link allows.

Trigger: one of a ticket's cameras has been unpublished (it stays in the list), and the neighbor site is stopped. The viewer's own site is well. The viewer picks
that camera, hears cameraRefused after 3 s, and picks it once more half a second later. The picture of the camera that it is watching stalls.
Cause: Player.dialFor hangs up on the working site, and nothing fetches the shown camera until Objections.verdict, which waits 3 s for the dead neighbor's word.
By then the DialBudget is spent and the working site is marked as failed (Failover.objected), so the way back waits too.
With --control the neighbor is running."""
import os, sys
sys.path += [os.path.join(folder, "shop") for folder in sys.path]
from shop_kit import *

shop = Shop(sites=2)
shop.edit("link_mbps: 500", "link_mbps: 40")
shop.up("origin1", "registrar1", "registrar2", "registrar3", "s1", "s2")
shop.publish("stage", "--seconds", 120)
shop.publish("drums", "--seconds", 120)
ticket = shop.sell("stage", "ann", cameras=["drums"])
lumen("unpublish", shop.file, "drums")
need(shop.ask("/v1/tickets", {"show": "drums", "viewers": ["bob"]})[0] == 404, "the camera is still on sale")
if "--control" not in sys.argv:
    stop(shop.nodes["s2"])
ann = Players(shop).open(ticket, shop.url("s1"), shop.url("s2"), level=5)
need(ann.plays() and ann.reaches(10), f"it does not play: {ann.now}")
before, told = ann.now["stalled"], []
refusals = lambda: sum(event.startswith("cameraRefused") for event in ann.events)
for turn in range(2):
    held, began = int(re.search(r"bufferedUs=(\d+)", ann.now["stats"])[1]) / 1e6, time.monotonic()
    ann.say("camera", 1)
    need(until(lambda: refusals() > turn, 15), f"the camera was not refused: {ann.events}")
    took = time.monotonic() - began
    time.sleep(3 if turn else 0.5)
    told.append(f"with {held:.1f} s in hand it was refused after {took:.1f} s, and had stalled {ann.now['stalled'] - before:.2f} s")
finish(ann.now["stalled"] - before < 0.05, "; then ".join(told))
