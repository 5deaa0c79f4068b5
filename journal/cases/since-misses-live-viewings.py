"""V6, SF8: 'viewings' finds records by time, live ones too, and a viewing that overlaps the span is shown whole.

Trigger: no fault. A viewer is watching, and the shop asks for the viewings since three seconds ago, as a 'who is watching now' page does. Most answers
are 200, with no viewing and nothing missing. A span that lies wholly between the last report and now is empty too.
Cause: ViewingQuery.spans takes a record's 'ts' for the end of its viewing, also while 'end' is 'watching'. Only a report moves 'ts' (OpenViewing.heard), and
players report every 10 s, or every 30 s to a site that is short of CPU.
Control: the span is the last 40 s.
"""
import os, sys
sys.path[1:1] = [os.path.join(it, "shop") for it in sys.path]
from shop_kit import *

back_s = 40 if "--control" in sys.argv else 3
shop = Shop()
shop.up("origin1", "registrar1", "registrar2", "registrar3", "s1")
shop.publish("encore", "--seconds", 90)
player = Players(shop).open(shop.sell("encore", "ann"))
need(player.reaches(8), f"it does not play: {player.now}")
found = []
for _ in range(20):
    found.append(len(shop.viewings(since=int(1000 * (time.time() - back_s)))))
    need(player.now["state"] == "PLAYING" and len(shop.viewings()) == 1, f"it does not play on: {player.now}")
    time.sleep(1)
finish(all(found), f"while ann played, {found.count(0)} of 20 answers for the last {back_s} s had no viewing")
