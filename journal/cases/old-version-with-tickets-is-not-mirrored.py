"""O11, S27, S3: every edge mirrors the base layers of all shows on sale, so that play in them waits for no origin. Earlier tickets keep their version.

Trigger: tickets are sold in advance, and the title then gets a new version. The old one is still sold by its id, and 'shows' names it for its tickets. A site that is new or
wiped, and has ample disk, never copies its base layer. When the origins are then down, its ticket holders get no picture, while the new version's play.
Cause: SitePlacement.catalogue lists only each title's newest version, and others once they have been watched. It ignores tickets, which 'warm' does count (SoldVersion).
Control: the second show has another title.
"""
import os, sys
sys.path[1:1] = [os.path.join(it, "shop") for it in sys.path]
from shop_kit import *

shop = Shop()
shop.up("origin1", "registrar1", "registrar2", "registrar3")
old = shop.publish("encore", "--seconds", 30, "--seed", 1)
tickets = [shop.sell("encore", "ann")]
new = shop.publish("other" if "--control" in sys.argv else "encore", "--seconds", 30, "--seed", 2)
tickets.append(shop.sell(new, "bob"))
shop.sell(old, "cy")
shop.up("s1")


def share(show):
    return json.loads(shop.get("s1", "/v1/mirror/" + show) or '{"share": 0}')["share"]


need(until(lambda: share(new) == 1, 150), "the new version is not mirrored")
until(lambda: share(old) == 1, 30)
held = share(old)
stop(shop.nodes["origin1"])
players = Players(shop)
ann, bob = [players.open(it) for it in tickets]
need(bob.reaches(10, 40), f"the new version does not play: {bob.now}")
finish(ann.now["at"] > 5, f"the site has {held:.0%} of the base layer of the version with sold tickets; with the origin down, its viewer is {ann.now['state']} at {ann.now['at']:.0f} s")
