"""SF8, V19: each viewing has its 'order', by which a shop can tell whether an order was watched before it refunds it.

Trigger: no fault. Ann watches most of a show on order A-1. The shop then sells her an extension, A-2, and the application calls replaceTicket, as player.md says.
The one record now names only A-2, and no record names A-1, which so looks unwatched. If the second ticket has no number, the record has no 'order' at all.
Cause: OpenViewing.goOn overwrites 'sale' with that of the latest connection, and ViewingRecord.over takes 'order' (and 'country') from the last line alone.
Control: the ticket is not replaced.
"""
import os, sys
sys.path[1:1] = [os.path.join(it, "shop") for it in sys.path]
from shop_kit import *

shop = Shop()
shop.up("origin1", "registrar1", "registrar2", "registrar3", "s1")
shop.publish("encore", "--seconds", 20)
player = Players(shop).open(shop.sell("encore", "ann", order="A-1"))
need(player.reaches(15), f"it does not play: {player.now}")
need([it.get("order") for it in shop.viewings()] == ["A-1"], "the viewing has no record")
if "--control" not in sys.argv:
    player.say("ticket", shop.sell("encore", "ann", order="A-2"))
need(until(lambda: player.now["state"] == "ENDED", 30), f"it did not finish: {player.now}")
player.close()
time.sleep(2)
records = shop.viewings()
finish("A-1" in json.dumps(records), f"ann played 15 of 20 s on order A-1, and the records have {[(it.get('order'), it['played']) for it in records]}")
