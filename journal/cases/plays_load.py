"""Load: players seek, pause and switch cameras while sites, the origin and registrars are killed or paused. Checks records and plays."""
import random
import os, sys
sys.path += [os.path.join(folder, "shop") for folder in sys.path]
from shop_kit import *
seed = int(([it for it in sys.argv[1:] if it.isdigit()] or [1])[0]); rnd = random.Random(seed); N = 16
shop = Shop(sites=2)
shop.up("origin1", "registrar1", "registrar2", "registrar3", "s1", "s2")
for t in ("stage", "drums"): shop.publish(t, "--seconds", 400)
shop.songs("stage", "".join(f"{s//60}:{s%60:02} song{s}\n" for s in range(0, 400, 10)))
ps = Players(shop); t0 = int(time.time() * 1000); all = {}
for n in range(N):
    urls = [shop.url("s1"), shop.url("s2")]; rnd.shuffle(urls)
    terms = {"cameras": ["drums"]} if n % 2 else {}
    all[f"v{n}"] = ps.open(shop.sell("stage", f"v{n}", order=f"o{n}", **terms), *urls, level=0)
need(until(lambda: builtins_all(p.shown for p in all.values()), 40) if (builtins_all := __builtins__.all) else 0, "no play")
end = time.time() + 70; faults = []
def fault():
    while time.time() < end - 15:
        time.sleep(rnd.uniform(2, 6)); s = rnd.choice(["s1", "s2", "s1", "s2", "registrar1"]); k = rnd.choice(["kill", "pause", "term"]); faults.append((k, s, round(end - time.time())))
        if k == "pause":
            os.killpg(shop.nodes[s].pid, signal.SIGSTOP); time.sleep(rnd.uniform(2, 8)); os.killpg(shop.nodes[s].pid, signal.SIGCONT)
        else:
            if k == "term": os.killpg(shop.nodes[s].pid, signal.SIGTERM); shop.nodes[s].wait(60)
            stop(shop.nodes[s]); shop.up(s)
f = threading.Thread(target=fault); f.start(); seeks = {v: 0 for v in all}; mid = int(time.time() * 1000) ; gone = set(); acts = 0
while time.time() < end:
    time.sleep(0.35); v = rnd.choice(list(all)); p = all[v]; r = rnd.random()
    if v in gone: continue
    acts += 1
    if r < .35: p.say("seek", rnd.randrange(300) * 1000); seeks[v] += 1
    elif r < .45: p.say("seek", int(p.now["at"] + 3) * 1000); seeks[v] += 1
    elif r < .55: p.say("pause"); threading.Timer(rnd.uniform(.2, 4), p.say, ["resume"]).start()
    elif r < .85 and int(v[1:]) % 2: p.say("camera", 1 - p.now["camera"])
    elif r < .93: p.say("ticket", shop.sell("stage", v, order=f"o{v}-{acts}", **({"cameras": ["drums"]} if int(v[1:]) % 2 else {})))
    elif r > .985: p.say("close"); gone.add(v)
f.join(); time.sleep(4)
for v, p in all.items(): v in gone or p.say("close")
time.sleep(13); bad = []
recs = shop.viewings()
for v, p in all.items():
    own = [r for r in recs if r["viewer"] == v]
    got = {s for r in own for a, b in r.get("played", []) for s in range(a, b)}
    edges = {b - 1 for a, b in spans(p.shown)}
    lost, made = p.shown - got - edges, {s for s in got - p.shown}
    if len(own) != 1 or lost or len(made) > 1 or p.now["error"]: bad.append(v); print(v, v in gone, len(own), "lost", spans(lost), "invented", spans(made), p.now["error"], spans(p.shown), own if len(own) != 1 else (own[0]["played"], own[0]["end"]))
whole = shop.plays("stage"); cut = sorted(r["started"] for r in recs)[N // 2]
a, b = shop.plays("stage", since=t0 - 5000, until=cut), shop.plays("stage", since=cut)
show = lambda r: {k: v for k, v in r.items() if k != "songs"}
print(faults, acts, show(whole), show(a), show(b), sep="\n")
finish(not bad, f"{len(recs)} records, bad {bad}")
