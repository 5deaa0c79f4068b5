#!/usr/bin/env python3
"""J4, T3, P29: a player keeps unsaved trace and resends it until it hears saved or refused, also after SUPERSEDED, and close() waits up to 2 s for that.

Trigger: two trace stores are down for a minute. Meanwhile the viewer goes on at a second device, so the first stops as SUPERSEDED. The stores come back,
the second device saves all of its trace, and 10 s later the application closes the first player. Nothing that the first recorded in the outage is
sent again: close() returns at once, and the export (status 0) lacks all but the four chunks that had reached the one living store.
Cause: Player.tick gives a superseded player one UploadRoute.lastRound, of 3 s for each site. Once 'untried' is empty nothing starts another, not even
Player.leave, and Player.hasLeft is then true although chunks are pending.
With --control there is no second device."""
import os, sys
sys.path += [os.path.join(folder, "shop") for folder in sys.path]
from shop_kit import *

shop = Shop(sites=2)
shop.up("origin1", "registrar1", "registrar2", "registrar3", "traces1", "traces2", "traces3", "s1", "s2")
shop.publish("encore", "--seconds", 120)
players, ticket, sites = Players(shop), shop.sell("encore", "ann"), (shop.url("s1"), shop.url("s2"))
pending = lambda player: int(re.search(r"pendingChunks=(\d+)", player.now["stats"])[1])
phone = players.open(ticket, *sites, yaw=10)
need(phone.plays() and phone.reaches(7), f"it does not play: {phone.now}")
stop(shop.nodes["traces2"])
stop(shop.nodes["traces3"])
need(phone.reaches(45) and pending(phone) >= 6, f"nothing is pending: {phone.now}")
watching = phone
if "--control" not in sys.argv:
    watching = players.open(ticket, *sites, start_s=60, yaw=50)
    need(until(lambda: "SUPERSEDED" in phone.now["error"], 15), f"it was not superseded: {phone.now}")
time.sleep(10)
shop.up("traces2", "traces3")
need(until(lambda: pending(watching) == 0, 30), f"nothing is saved after the stores' return: {watching.now}")
time.sleep(10)
began = time.monotonic()
phone.close()
took = time.monotonic() - began
ok("traces", "export", shop.file, "--out", WORK + "/out")
rows = [line.split(",") for file in glob.glob(WORK + "/out/*/ann-*.csv") for line in open(file).read().splitlines()[1:]]
saved = {int(ms) // 1000 for ms, yaw, _ in rows if float(yaw) == 10}
lost = phone.shown - saved
finish(len(lost) <= 1 and not pending(phone), f"the first device showed {spans(phone.shown)}, and the export has {spans(saved)} of it; "
       f"close() took {took:.1f} s, with all stores well for over 10 s, and threw {pending(phone)} chunks away")
