"""Y6, SG14, SG15: nodes follow edits of the table of address ranges, and keep the last good one. A viewer in a ticket's country is let in.

Trigger: the table is written anew in place, with the same lines, as 'export-ranges > ranges.csv' does, and that takes 6 s. While the file is empty, a sale with countries gets 400,
which a shop does not repeat. While it has its first half, a playing viewer whose range comes later switches camera, and is stopped for good with BAD_TICKET. No node warns.
Cause: FrontDoor.followRanges takes up whatever the file holds, four times a second, and does not wait for it to settle. AddressRanges.read finds an empty or cut table good,
and NodeTickets.checkCountry then gives a final refusal.
Control: the file is written beside the table, and renamed.
"""
import os, sys
sys.path[1:1] = [os.path.join(it, "shop") for it in sys.path]
from shop_kit import *

shop = Shop()
table = shop.folder + "/ranges.csv"
halves = "".join(f"10.{n}.0.0/16,,SE\n" for n in range(200)), "127.0.0.0/8,,NO\n"
open(table, "w").write("".join(halves))
open(shop.file, "a").write("\naddress_ranges: ranges.csv\n")
shop.up("origin1", "registrar1", "registrar2", "registrar3", "s1")
for title in "stage", "drums":
    shop.publish(title, "--seconds", 60)
player = Players(shop).open(shop.sell("stage", "ann", cameras=["drums"], countries=["NO"]))
need(player.reaches(4), f"it does not play: {player.now}")
target = table + ".new" if "--control" in sys.argv else table
with open(target, "w") as out:
    time.sleep(2)
    sale = shop.ask("/v1/tickets", {"show": "stage", "viewers": ["bob"], "countries": ["NO"]})
    print(halves[0], end="", file=out, flush=True)
    time.sleep(2)
    player.say("camera", 1)
    time.sleep(2)
    out.write(halves[1])
os.rename(target, table)
time.sleep(5)
finish(sale[0] != 400 and not player.now["error"], f"while the same table was written again, a sale got {sale[0]}, and ann in NO is {player.now['state']} {player.now['error']}")
