#!/usr/bin/env python3
"""M12 (monitoring.md: /ready on the viewer address is a balancer's health check, and "a balancer needs some site"): a site is not ready only for
the documented causes, and where no neighbor can do better it only warns.

Trigger: one byte of one second of one show has rotted at the only origin that runs. One viewer reaches that second, and asks every site for it. All sites then say, off and on,
that they are not ready, although the origin is well, they serve another show, and no neighbor could do better. A balancer would send nobody anywhere.
Cause: a file that fails its hash fails the whole source (Remote, PartHealth), and SourceSupply.tick calls failsAndStopsSite when any show lacks a base
layer while all sources are failing. It does not ask whether a neighbor may do better, as SiteHealth does.
With --control the byte stays as it was."""
import os, sys
sys.path += [os.path.join(folder, "shop") for folder in sys.path]
from shop_kit import *

shop = Shop(sites=2)
shop.up("origin1", "registrar1", "registrar2", "registrar3")
old, _ = shop.publish("old", "--seconds", 60), shop.publish("encore", "--seconds", 90)
packs = glob.glob(f"{shop.folder}/**/{old}/20/0.pack", recursive=True)
need(packs, "no base layer was found")
for pack in packs * ("--control" not in sys.argv):
    data = bytearray(open(pack, "rb").read())
    data[5] ^= 1
    os.chmod(pack, 0o600)
    open(pack, "r+b").write(data)
ann = shop.sell("old", "ann")
shop.up("s1", "s2")
players, sites = Players(shop), (shop.url("s1"), shop.url("s2"))
bob = players.open(shop.sell("encore", "bob"), *sites)
need(bob.plays() and bob.reaches(5), f"it does not play: {bob.now}")
ann = players.open(ann, *sites, start_s=17)
looks, before = [], bob.now["stalled"]
for _ in range(25):
    time.sleep(1)
    looks.append([shop.ask("/ready", token=None, node=shop.port(site) + 1)[0] for site in ("s1", "s2")])
none = sum(200 not in look for look in looks)
finish(not none, f"no site was ready at {none} of {len(looks)} looks ({sum(look != [200, 200] for look in looks)} lacked one); the other show's viewer stalled "
       f"{bob.now['stalled'] - before:.1f} s; s1 says {shop.ask('/ready', token=None, node='s1')}")
