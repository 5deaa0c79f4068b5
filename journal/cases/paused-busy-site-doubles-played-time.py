#!/usr/bin/env python3
"""V7, V18, V5: a record's play and 'end' agree with what the viewer got, and a connection that never reported is joined to its viewing.

Trigger: a viewer joins a site that is short of CPU (here it runs half of the time, as under a quota), so no report is due for 30 s. After 18 s that
site is paused. The viewer goes on at the neighbor with no stall, and closes the player 4 s later. Then the site wakes. From then on the record has
nearly twice the time that was played, and says that the viewing ended as 'disconnected' or 'moved' at the first site, though the viewer left at the second.
Cause: ViewingTap.endAs makes the piece with Viewings.change, whose new OpenViewing is dated at the connection's END (only a sketch is dated back to its
hello). ViewingRecord.with then takes the piece to follow the last report, adds its played_ms a second time, and takes its site and ending.
With --control the site is paused just the same, but has all its CPU before."""
import os, sys
sys.path += [os.path.join(folder, "shop") for folder in sys.path]
from shop_kit import *

shop = Shop(sites=2)
shop.edit("ticket_life_s:", "steering: off\nticket_life_s:")
shop.up("origin1", "registrar1", "registrar2", "registrar3", "traces1", "traces2", "traces3", "s1", "s2")
shop.publish("encore", "--seconds", 130)
players, sites = Players(shop), (shop.url("s1"), shop.url("s2"))
other = players.open(shop.sell("encore", "bob"), *sites)
need(other.plays() and other.reaches(2), f"it does not play: {other.now}")
edge, throttling = shop.nodes["s1"], "--control" not in sys.argv


def throttle():
    while throttling:
        os.kill(edge.pid, signal.SIGSTOP)
        time.sleep(0.1)
        os.kill(edge.pid, signal.SIGCONT)
        time.sleep(0.1)


thread = threading.Thread(target=throttle, daemon=True)
thread.start()
time.sleep(8)
ann = players.open(shop.sell("encore", "ann"), *sites)
need(ann.plays() and ann.reaches(18) and ann.now["site"] == "s1", f"it has not stayed: {ann.now}")
throttling = False
thread.join()
os.kill(edge.pid, signal.SIGSTOP)
need(until(lambda: ann.now["site"] == "s2", 10), f"it did not move: {ann.now}")
time.sleep(4)
ann.close()
os.kill(edge.pid, signal.SIGCONT)
time.sleep(14)
record, = shop.viewings(viewer="ann")
finish(abs(record["played_ms"] / 1000 - ann.now["at"]) < 1 and record["end"] == "left",
       f"the viewer played {ann.now['at']:.1f} s, stalled {ann.now['stalled']:.1f} s and left at s2; the record has played_ms {record['played_ms']}, "
       f"played {record.get('played')}, end '{record['end']}' at {record['site']}")
