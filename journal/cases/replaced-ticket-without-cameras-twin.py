"""J8: 'replaceTicket' takes a ticket in AV1 only with the twin: 'A player in AV1 refuses one that lacks its twin, and plays on.'

Trigger: no fault. A ticket has two cameras, both in H.264 and AV1, and the viewer watches the second in AV1. The shop sells a new ticket at an origin whose folder does not
have that camera's twin yet, so the ticket lacks it. replaceTicket accepts it. The viewer is told that the camera is refused, and is thrown to camera 0.
Cause: HeadsetPlayer.replaceTicket compares only the first camera's twin (TicketText.twin), and sameViewing drops the others' (furtherCameras(.., false)). The site then
sends the H.264 manifest, which Receiver.welcome takes for UNKNOWN_SHOW.
Control: the new ticket is sold at the origin that has every twin.
"""
import os, sys
sys.path[1:1] = [os.path.join(it, "shop") for it in sys.path]
from shop_kit import *
import shutil

shop = Shop(scale=1)
own = shop.folder + "/shows2"
os.makedirs(own)
line = re.search(r"(?m)^  - \{id: origin2\b.*$", open(shop.file).read()).group()
shop.edit(line, line[:-1] + f", data: {own}}}")
shop.up("origin1", "registrar1", "registrar2", "registrar3", "s1")
for title, hue in ("stage", 0), ("drums", 90):
    master = film(24, hue, rate=2)
    for codec in "h264", "av1":
        show = shop.publish(title, "--video", master, "--codec", codec)
        if (title, codec) != ("drums", "av1"):
            shutil.copytree(f"{shop.folder}/shows/{show}", f"{own}/{show}")
shop.up("origin2")
order, sales = {"show": "stage", "viewers": ["ann"], "cameras": ["drums"]}, []
seller = "origin1" if "--control" in sys.argv else "origin2"
need(until(lambda: sales.append(shop.ask("/v1/tickets", order, node=seller)) or sales[-1][0] == 200, 30), f"no sale: {sales[-1]}")
time.sleep(4)
player = Players(shop).open(shop.sell("stage", "ann", cameras=["drums"]), av1=True, camera=1)
need(player.reaches(2) and (player.now["camera"], player.now["codec"]) == (1, "AV1"), f"it does not play: {player.now}")
player.say("ticket", shop.ask("/v1/tickets", order, node=seller)[1]["tickets"][0])
time.sleep(8)
news = [it for it in player.events if not it.startswith("state")]
finish(player.now["camera"] == 1 and not player.now["error"], f"after replaceTicket the player shows camera {player.now['camera']}, and has said {news}")
