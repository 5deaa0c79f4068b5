"""SF14, SF1: 'heat' has a map for each second of which five viewers or more have a trace (storefront.yaml).

Trigger: no fault. Six viewers watch a whole show, and its heat map is whole. Then 120 others play a free preview of its first 3 s. From then on the heat map lacks
the rest of that window of 16 s, however often it is asked for, and players get no crowd maps for it. Any popular song's ticket does so at both of its ends.
Cause: WindowIndex.sample takes the first 48 viewers (by the hash of their names) who touch the window at all, and CrowdMap.build then finds under five of them
in each later second. MapServer.finish replaces the whole maps with those. Unlike heat-lacks-seconds-that-eight-watched, each viewer here has one viewing.
Control: only 30 play the preview.
"""
import os, sys
sys.path[1:1] = [os.path.join(it, "shop") for it in sys.path]
from shop_kit import *

previews = 30 if "--control" in sys.argv else 120
shop = Shop(scale=0.002)
shop.up("origin1", "registrar1", "registrar2", "registrar3", "traces1", "traces2", "traces3", "s1")
shop.publish("encore", "--seconds", 16)
players = Players(shop)


def watch(names, **terms):
    crowd = [players.open(shop.sell("encore", name, **terms), level=0) for name in names]
    for player in crowd:
        need(until(lambda: player.now.get("state") == "ENDED" and "pendingChunks=0" in player.now["stats"], 60), f"a player did not finish: {player.now}")
    for player in crowd:
        player.say("close")
    need(until(lambda: all(it.closed for it in crowd), 20), "the players did not close")


def heat():
    time.sleep(1)
    return {it["at_s"] for it in shop.report("/v1/shows/encore/heat")["maps"]}


owed = set(range(1, 15))
watch([f"buyer{n}" for n in range(6)])
need(until(lambda: owed <= heat(), 90), "the buyers alone give no whole map")
for first in range(0, previews, 15):
    watch([f"guest{n}" for n in range(first, first + 15)], from_s=0, until_s=3)
answers = [heat() for _ in range(60)]
finish(all(owed <= it for it in answers[-20:]), f"six buyers gave a whole heat map; a minute after {previews} previews of 0-3 s it has {spans(answers[-1])} of 16 s")
