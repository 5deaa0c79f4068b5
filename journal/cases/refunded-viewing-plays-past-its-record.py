#!/usr/bin/env python3
"""V16, V7, V19: a player answers a goodbye with a last report, so a viewing that ends as bad_ticket is whole.

Trigger: an order is refunded in mid-play (status 200) while one other site is stopped. The player shows 3 s more before it stops, and the record, which ends
as bad_ticket, lacks them in played_ms and in 'played'. So a song of which 31 s were shown has no play.
Cause: Player.receive sends the last report at the goodbye, but Objections.verdict lets the buffer play on until every known site has refused, or for 3 s.
The sendLast in Player.tick then has no connection to go on.
With --control the other site is running."""
import os, sys
sys.path += [os.path.join(folder, "shop") for folder in sys.path]
from shop_kit import *

shop = Shop(sites=2)
shop.up("origin1", "registrar1", "registrar2", "registrar3", "s1", "s2")
shop.publish("encore", "--seconds", 100)
shop.songs("encore", "0:00 Overture\n1:20 Finale\n")
ann = Players(shop).open(shop.sell("encore", "ann", order="A-1"), shop.url("s1"), shop.url("s2"))
need(ann.plays() and ann.reaches(15), f"it does not play: {ann.now}")
if "--control" not in sys.argv:
    stop(shop.nodes["s2"])
need(ann.reaches(28), f"it does not play: {ann.now}")
status, answer = shop.ask("/v1/refunds", {"order": "A-1"})
need(status == 200 and until(lambda: "BAD_TICKET" in ann.now["error"], 15), f"{status} {answer} {ann.now}")
ann.close()
if "--control" not in sys.argv:
    shop.up("s2")
record, = shop.viewings(viewer="ann")
finish(ann.now["at"] - record["played_ms"] / 1000 < 1, f"the player showed {ann.now['at']:.1f} s; the record ends as {record['end']} with played_ms {record['played_ms']} "
       f"and played {record.get('played')}; Overture has {shop.plays('encore')['songs'][0]['plays']} plays")
