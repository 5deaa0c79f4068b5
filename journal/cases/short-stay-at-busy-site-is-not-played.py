#!/usr/bin/env python3
"""V19, SF11, SF12 (SF13 excuses only a site's crash): a record has the parts that were played.

Trigger: a viewer joins a site that is short of CPU (here it runs half of the time; a pause of half a second also makes a site say so for 5 s), and is moved
within 5 s, here by a drain. No node fails, and no frame is missed. played_ms has the whole viewing, but 'played' lacks the seconds at the first site.
Cause: the player owes such a site no report for 30 s (ExperienceReporter.isDue), and sends none before a rest. ViewingTap.endAs drops an unreported stay
of under 5 s because "the next site will have all of it", but reports carry no parts, so its PictureWatch tally is lost.
With --control the site is drained just the same, but has all its CPU."""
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
need(ann.plays() and ann.reaches(1.6) and ann.now["site"] == "s1", f"it has not stayed: {ann.now}")
need(shop.ask("/v1/drain", {}, token="token", node="s1")[0] == 200, "no drain")
need(until(lambda: ann.now["site"] == "s2", 10), f"it did not move: {ann.now}")
moved_at, throttling = ann.now["at"], False
need(ann.reaches(10), f"it does not play: {ann.now}")
ann.close()
record, = shop.viewings(viewer="ann")
finish(record["played"][0][0] == 0, f"the player showed {spans(ann.shown)} and moved at {moved_at:.1f} s; the record has played_ms {record['played_ms']}, played {record['played']}")
