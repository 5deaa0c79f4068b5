"""Z11, B8, EM14, docs/design/admission.md: a kept place "covers a reload or a switch of cameras ... and only a failover can take it";
DESIGN 9: "a refused switch plays on".

Trigger: a site is short of CPU (here by signals, as under a CPU quota), so it takes no newcomers, while its two viewers play without a stall.
Ann switches to a camera of the same size, which Bob watches. The site refuses her the new camera and then the old one, and she stalls for as long
as the site is busy, while Bob plays on.
Cause: Player.dialFor hangs up first, and Admission.readmits gives no kept place back while isOverworked(). Arrivals.admit then returns
before it renews the kept place or puts her in line.
Control: the site is as busy, and she does not switch. With --idle she switches at a site that is not busy.
"""
import os, sys
sys.path += [os.path.join(folder, "shop") for folder in sys.path]
from shop_kit import *

shop = Shop()
shop.up("origin1", "registrar1", "registrar2", "s1", "registrar3")
for title in ("stage", "drums"):
    shop.publish(title, "--seconds", 100)
players = Players(shop)
ann, bob = (players.open(shop.sell("stage", name, cameras=["drums"]), camera=n) for n, name in enumerate(("ann", "bob")))
need(ann.reaches(4) and bob.reaches(4), f"they do not play: {ann.now}")
edge, busy = shop.nodes["s1"], "--idle" not in sys.argv


def throttle():
    while busy:
        os.kill(edge.pid, signal.SIGSTOP)
        time.sleep(0.4)
        os.kill(edge.pid, signal.SIGCONT)
        time.sleep(0.06)


thread = threading.Thread(target=throttle, daemon=True)
thread.start()
time.sleep(10)
before = {it: it.now["stalled"] for it in (ann, bob)}
need(ann.now["state"] == bob.now["state"] == "PLAYING", f"the site is too busy: {ann.now}")
if "--control" not in sys.argv:
    ann.say("camera", 1)
time.sleep(25)
stalled = {it: it.now["stalled"] - before[it] for it in before}
state, busy = dict(ann.now), False
thread.join()
need(stalled[bob] < 1, f"the site is too busy: {bob.now}")
finish(stalled[ann] < 1, f"in 25 s ann stalled for {stalled[ann]:.1f} s and bob for {stalled[bob]:.1f}; she is {state['state']} on camera {state['camera']} ({state['trouble']}), after {ann.events[-4:]}")
