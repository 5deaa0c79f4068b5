"""Y13: tickets that open later spread over the sites too.

Trigger: no fault. Three like, idle sites each admit 10 viewers. A shop sells 30 tickets for tomorrow's showing one at a time, a second apart, as customers come. All get the same
home, and a player that starts from its sale's 'sites' (Y2) goes there. With locations over 60 ms apart, even one order of 500 is sent whole to a site that admits 100.
Cause: Router.Weighing.of counts earlier advance sales only since the site's last news (booked.since(uncountedUs)), which is under a second, and not until they open. It also leaves
them out of whether the site is open.
Control: the 30 are sold in one order.
"""
import os, sys
sys.path[1:1] = [os.path.join(it, "shop") for it in sys.path]
from shop_kit import *
import collections

shop = Shop(sites=3, link_mbps=50)
shop.up("origin1", "registrar1", "registrar2", "registrar3", "s1", "s2", "s3")
shop.publish("encore", "--seconds", 10)
name = shop.sure("/v1/private-showings", {"show": "encore", "in_s": 86400})["name"]
need(until(lambda: ok("route", shop.file, "encore").count(" open ") >= 4, 30), "the sites are not all open")
fans, homes = [f"fan{n}" for n in range(30)], collections.Counter()
for order in [fans] if "--control" in sys.argv else [[it] for it in fans]:
    homes.update(sites[0] for sites in shop.sure("/v1/tickets", {"showing": name, "viewers": order})["sites"])
    time.sleep(1)
finish(max(homes.values()) <= 20, f"three sites of 10 places are the homes of {[homes[shop.url(it)] for it in ('s1', 's2', 's3')]} of 30 tickets")
