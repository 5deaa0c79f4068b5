"""K6, SF5, docs/tasks/storefront.md: in a refund "the id that a sale named [stands] for that version alone".

Trigger: a film is on sale with its AV1 twin. Its file gets a corrected tag, and is published again with another sound rate, and in AV1 as
before, which gives the same twin. Ann has a ticket for each version. The shop refunds the old one by its id, and the new one ends too.
Cause: Version.toRevoke calls a twin shared only if two H.264 shows are among the *named* show's encodings. The twin is of both files
(otherSources), but each H.264 show is of one, so ShowEntry.isOfSameFilm does not join them, and the revocation names the twin.
Control: the file is not retagged.
"""
import os, sys
sys.path += [os.path.join(folder, "shop") for folder in sys.path]
from shop_kit import *

shop = Shop()
shop.up("origin1", "registrar1", "registrar2", "registrar3", "s1")
video = again = film(3)
old = shop.publish("encore", "--video", video)
twin = shop.publish("encore", "--video", video, "--codec", "av1")
time.sleep(3)
refunded = shop.sell("encore", "ann", order="A-1")
if "--control" not in sys.argv:
    again = WORK + "/retagged.mkv"
    need(subprocess.run(["ffmpeg", "-v", "error", "-i", video, "-c", "copy", "-metadata", "title=Encore", again]).returncode == 0, "no retagged film")
new = shop.publish("encore", "--video", again, "--sound-kbps", "64")
need(shop.publish("encore", "--video", again, "--codec", "av1") == twin and new != old, "the versions do not share a twin")
time.sleep(3)
sale = shop.sure("/v1/tickets", {"show": "encore", "viewers": ["ann"], "order": "A-2"})
need(sale["show"] == new, "the new version is not on sale")
player = Players(shop).open(sale["tickets"][0])
need(player.plays(), f"the new ticket does not play: {player.now}")
player.say("pause")
done = shop.sure("/v1/refunds", {"viewer": "ann", "show": old})
time.sleep(5)
notes = [shop.ask("/v1/about?ticket=" + it, token=None, node=shop.port("s1") + 1) for it in (refunded, sale["tickets"][0])]
need(notes[0][0] == 403, f"the refunded ticket gets {notes[0]}")
finish(notes[1][0] == 200 and not player.now["error"],
       f"after the refund of {old[:8]} the ticket for {new[:8]} gets {notes[1][0]}, and its player is {player.now['state']} {player.now['error']}")
