"""V6: 'viewings --show ID' finds that show's viewings. A title stands for all versions, and an id for one, with its viewers in AV1.

Trigger: no fault. A film is on sale in H.264 and AV1, and is published again at another rate, so that two versions share one twin. Ann buys the new version, and watches
it in AV1. 'viewings --show OLD_ID' lists her, with status 0, though her record says that she bought the other. The origin's /v1/viewings?show=OLD_ID rightly has nobody.
Cause: ViewingSearch.of asks for each of CatalogueClient.ids, which has the shared twin, and ViewingQuery.matches takes any record with that 'cid', whatever its 'sold'.
Control: ann watches in H.264.
"""
import os, sys
sys.path[1:1] = [os.path.join(it, "shop") for it in sys.path]
from shop_kit import *

shop = Shop(scale=1)
shop.up("origin1", "registrar1", "registrar2", "registrar3", "s1")
master = film(4)
old = shop.publish("encore", "--video", master)
shop.publish("encore", "--video", master, "--codec", "av1")
new = shop.publish("encore", "--video", master, "--sound-kbps", 64)
need(old != new, "there is no second version")
av1 = "--control" not in sys.argv
player = Players(shop).open(shop.sell(new, "ann"), av1=av1)
need(until(lambda: player.now.get("state") == "ENDED", 40) and player.now["codec"] == ("AV1" if av1 else "H264"), f"it did not play: {player.now}")
player.close()
need(until(lambda: shop.viewings(show=new), 10), "no record")
listed = [json.loads(line) for line in ok("viewings", shop.file, "--show", old, "--json").splitlines() if line.startswith("{")]
finish(not listed, f"nobody bought {old[:8]}; the origin lists {len(shop.viewings(show=old))} viewings of it, and the command {[(it['viewer'], 'sold', it.get('sold', '')[:8]) for it in listed]}")
