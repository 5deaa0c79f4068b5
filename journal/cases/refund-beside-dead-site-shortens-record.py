"""V16, V7: a player answers a goodbye with a last report, so a viewing that ends as 'bad_ticket' is whole.

Trigger: a neighbor of the viewer's site is down, and the viewer is refunded (or its rental ends). The record lacks the last 3 s that the viewer was shown.
Cause: Player.receive sends the last report at the goodbye, but Objections.verdict then waits 3 s for the other sites' word, while the buffer plays on. No report follows.
Control: the neighbor is up.
"""
import os, sys
sys.path[1:1] = [os.path.join(it, "shop") for it in sys.path]
from shop_kit import *

shop = Shop(sites=2)
shop.up("origin1", "registrar1", "registrar2", "registrar3", "s1", "s2")
shop.publish("encore", "--seconds", 40)
player = Players(shop).open(shop.sell("encore", "ann", order="A-1"), shop.url("s1"), shop.url("s2"))
need(player.reaches(5), f"it does not play: {player.now}")
if "--control" not in sys.argv:
    stop(shop.nodes["s2" if player.now["site"] == "s1" else "s1"])
need(player.reaches(10), f"it does not play on: {player.now}")
shop.sure("/v1/refunds", {"order": "A-1"})
need(until(lambda: player.now["error"], 20), f"the refund did not stop it: {player.now}")
if "--control" not in sys.argv:
    shop.up(*[site for site in ("s1", "s2") if shop.nodes[site].poll() is not None])
record, = shop.viewings()
finish(player.now["at"] - record["played_ms"] / 1000 < 1.5, f"the player showed {player.now['at']:.1f} s, and its record, which ends as {record['end']}, has {record['played_ms'] / 1000:.1f} s")
