#!/usr/bin/env python3
"""Not a find: a load and its checker (B, J4, K, SF, T, V). Real players buy, watch, seek, switch cameras and change devices, while a shop refunds
and reports, an operator exports, deletes, backs up and restores, and nodes are killed, paused, cut off and put on old or empty disks.
Arguments: a seed, seconds, lanes of faults (kinds joined by '+', lanes by ','; 'many' fails several nodes at once), viewers. KEEP names a folder for the record,
and ONE_LINK makes the sites machines of one. --control: no faults."""
import os, pickle, random, sys
sys.path += [os.path.join(folder, "places") for folder in sys.path]
from core_kit import *
import core_load_judge, history_judge

words = [w for w in sys.argv[1:] if w != "--control"]
seed, seconds, lanes, viewers = words + ["1", "120", "s,origin+registrar+traces", "24"][len(words):]
seconds, viewers, SHOW, SCALE, LINK, TITLES = int(seconds), int(viewers), 200, 0.03, 100, ["stage", "drums"]


def one_link(spec):
    edges = [{k: v for k, v in site.items() if k not in ("link_mbps", "neighbors")} for site in spec["sites"]]
    spec["sites"] = [{"id": "site", "link_mbps": LINK * len(edges), "edges": edges}]


club = Club({t: ["--seconds", SHOW] for t in TITLES}, sites=3, scale=SCALE, link_mbps=LINK, viewer_rtt_ms=20, origin_rtt_ms=0, edit=one_link if os.environ.get("ONE_LINK") else None)
crowd, op = Crowd(club).warm_up(), club.operator
ops, sales, watching, numbers, began = [], {}, {}, itertools.count(), now()
end = began + seconds


def ask(kind, path, body=None, r=random, **more):
    entry = dict(kind=kind, start=now(), body=body, **more)
    try:
        entry["status"], answer = op.request(r.choice(BACK[:2]), path, op.credential, body, 30)
    except Exception as error:
        entry["status"], answer = "unanswered", b""
    entry["end"] = now()
    return entry, json.loads(answer) if entry["status"] in (200, 202) else None


def command(kind, *args, **more):
    entry = dict(kind=kind, start=now(), **more)
    entry["status"], entry["said"] = lumen(*args)
    entry["end"] = now()
    ops.append(entry)
    return entry


def buy(viewer, order, **terms):
    while now() < end + 20:
        entry, answer = ask("sale", "/v1/tickets", dict(show="stage", cameras=["drums"], viewers=[viewer], order=order, **terms), order=order)
        ops.append(entry)
        if answer:
            return {**entry, "ticket": answer["tickets"][0]}
        time.sleep(0.5)


def begin(name, sale, r):
    sales[name] = sale
    crowd.open(name, sale["ticket"], TITLES, *r.sample(club.sites, 3), at_s=r.uniform(0, SHOW - 15), camera=r.choice([0, 0, 1]), **r.choice([{}, {"routed": 1}]))


def watch(slot):
    r = random.Random(f"{seed}/{slot}")
    time.sleep(r.uniform(0, 6))
    while now() < end - 6:
        name = viewer = f"v{next(numbers)}"
        sale = buy(viewer, "o-" + viewer, **(dict(life_s=15) if slot % 4 == 0 or slot % 4 == 1 else dict(from_s=20, until_s=70) if slot % 8 == 2 else {}))
        if not sale:
            return
        begin(name, sale, r)
        watching[slot], mine, leaves = viewer, [name], min(end, now() + r.uniform(4, 45))
        time.sleep(2.5)
        while now() < leaves:
            time.sleep(max(0, min(leaves - now(), r.expovariate(1 / 6))))
            act = r.choice(["seek", "skip", "pause", "switch", "switch", "device", "ticket", "", ""]) if slot % 4 else ""
            act = "switch" if slot % 4 == 1 and act in ("device", "ticket") else act  # Its ticket is soon out, and it goes on by its pass.
            if act == "seek":
                crowd.seek(name, r.uniform(0, SHOW - 5))
            elif act == "skip":
                crowd.say("skip", name, r.choice([-10000, -5000, 5000, 10000]))
            elif act == "pause":
                crowd.say("pause", name)
                time.sleep(r.uniform(0.2, 6))
                crowd.say("resume", name)
            elif act == "switch":
                crowd.say("switch", name, r.randrange(2))
            elif act == "ticket":
                crowd.say("ticket", name, sale["ticket"])
            elif act == "device" and len(mine) == 1:
                name = viewer + "#2"
                begin(name, sale, r)
                mine.append(name)
                time.sleep(3)
        for name in mine:
            crowd.close(name)


def refunds():
    r = random.Random(seed + "/refunds")
    while time.sleep(r.uniform(3, 9)) or now() < end:
        viewer = r.choice(list(watching.values()))
        entry, _ = ask("refund", "/v1/refunds", r.choice([dict(order="o-" + viewer), dict(viewer=viewer), dict(viewer=viewer, show="drums")]))
        ops.append(entry)
        name = f"{viewer}#probe{next(numbers)}"
        begin(name, sales[viewer], r)
        later(5, crowd.close, name)


def viewings():
    entry, answer = ask("viewings", "/v1/viewings?show=stage")
    ops.append({**entry, **(answer or {})})


def reports():
    while time.sleep(4) or now() < end:
        viewings()


def export():
    out = f"{WORK}/export{next(numbers)}"
    entry = command("export", "traces", "export", club.file, "--out", out, rows=[])
    if os.path.exists(out + "/chunks.csv"):
        entry["rows"] = [line.split(",") for line in open(out + "/chunks.csv").read().splitlines()[1:]]


def operate():
    r, backups = random.Random(seed + "/operator"), []
    while time.sleep(r.uniform(1, 4)) or now() < end:
        act = r.choice(["export"] * 4 + ["delete"] * 3 + ["delete-show", "backup", "backup", "restore", "restore"])
        if act == "export":
            export()
        elif act == "delete" and watching:
            viewer = r.choice(list(watching.values()))
            command(act, "traces", "delete", club.file, "--viewer", viewer, viewer=viewer)
        elif act == "delete-show":
            command(act, "traces", "delete", club.file, "--show", "drums", show=club.ids["drums"])
        elif act == "backup" or not backups:
            out = f"{WORK}/backup{next(numbers)}"
            backups += [out] * (command("backup", "traces", "backup", club.file, "--out", out)["status"] == 0)
        else:
            command("restore", "traces", "restore", club.file, r.choice(backups))


def fail(kinds):
    r = random.Random(f"{seed}/{kinds}")
    time.sleep(r.uniform(8, 12))
    while now() < end - 5:
        node = r.choice([n for n in club.all if n[:-1] in kinds.split("+")])
        how, length = r.choice(["kill", "crash", "pause", "pause", "cut", "cut", "term"]), r.choice([0.5, 1, 2, 5, 8, 12])
        if how in ("kill", "crash", "term"):
            if how == "term":
                club.note("term", node)
                club.nodes[node].terminate()
                club.nodes[node].wait()
            else:
                getattr(club, how)(node)
            disk, old = r.choice(["same", "empty", "old"]) if node[0] in "tr" else "same", club.data(node) + ".old"
            if disk == "empty" or disk == "old" and os.path.exists(old):
                shutil.rmtree(club.data(node))
                if disk == "old":
                    shutil.copytree(old, club.data(node))
                club.note("disk", node, disk)
            elif node[0] in "tr" and not os.path.exists(old):
                shutil.copytree(club.data(node), old)
            time.sleep(length / 2)
            (club.boot if how == "crash" else club.start)(node)
            club.ready(node)
        elif how == "pause":
            club.pause(node, length)
        else:
            club.cut(node, length, r.choice([None, [VIEWERS], BACK[2:5], BACK[5:]]) if node[0] == "s" else None, r.choice(["both", "in", "out"]))
        time.sleep(r.uniform(3, 6))


def fail_many():
    """Several nodes at once, on the disks that they had."""
    r = random.Random(seed + "/many")
    time.sleep(12)
    while now() < end - 15:
        nodes = r.choice([r.sample(club.all, 4), BACK[2:4], r.sample(BACK[5:], 2), BACK[2:5], BACK[:2] + ["s1"], BACK[5:] + ["registrar1"], club.all])
        how, length = r.choice(["kill", "kill", "pause", "cut"]), r.choice([2, 5, 9])
        if how == "kill":
            for node in nodes:
                club.kill(node)
            time.sleep(length / 3)
            for node in r.sample(nodes, len(nodes)):
                club.start(node)
            club.ready(*nodes)
        else:
            for thread in [later(0, getattr(club, how), node, length) for node in nodes[:5]]:
                thread.join()
        time.sleep(r.uniform(5, 9))


threads = [later(0, watch, slot) for slot in range(viewers)] + [later(7, f) for f in (refunds, reports, operate)] + [later(0, fail_many) if k == "many" else later(0, fail, k) for k in lanes.split(",") if not CONTROL]
for thread in threads:
    thread.join()
time.sleep(6)
events = crowd.end()
club.ready(*club.all)
time.sleep(5)
export()
viewings()
need(ops[-2]["status"] == 0 and ops[-1]["status"] == 200 and not ops[-1]["missing"], f"the last export or list failed: {ops[-2]['said']} {ops[-1]['status']}")
entry, answer = ask("plays", "/v1/shows/stage/plays")
ops.append({**entry, "body": answer})
history = dict(events=dict(events), ops=ops, sales=sales, ids=[club.ids[t] for t in TITLES], faults=club.faults, began=began, urls={s: club.url(s) for s in club.sites})
if os.environ.get("KEEP"):
    os.makedirs(os.environ["KEEP"], exist_ok=True)
    history["lines"] = {s: [json.loads(l) for l in op.call(s, "/v1/viewings").splitlines()] for s in club.sites}
    pickle.dump(history, open(os.environ["KEEP"] + "/history.pickle", "wb"))
    for file in glob.glob(club.folder + "/*.log"):
        shutil.copy(file, os.environ["KEEP"])
until_stop = lambda es: [e for e in es if e[1] != "dialcam" and (e[1] != "seek" or not any(x[1] == "failed" and x[0] < e[0] for x in es))]
is_plain = lambda n, es: "from_s" not in sales[n]["body"] and not any(e[1] == "goodbye" and e[2][1] == "1" for e in es)
bad, seen = core_load_judge.judge(history)
play, counts = history_judge.judge(club, {n: until_stop(es) for n, es in events.items() if n == "-" or is_plain(n, es)}, LINK * 125_000 * SCALE)
bad.update({k: v for k, v in play.items() if not k.startswith(("K/P13", "player stopped", "T2", "K5", "(no sharp"))})
for at, *what in club.faults:
    if at > began:
        print(f"{at - began:7.2f}", *what)
print(dict(seen), dict(counts))
for promise, cases in bad.items():
    print(f"{promise}: {len(cases)}")
    for at, *what in sorted(cases, key=lambda case: case[0])[:10]:
        print(f"   {at - began:7.2f}", str(what)[:400])
for o in ops:
    if "said" in o and o["status"]:
        print(f"{o['start'] - began:7.2f}", o["kind"], o["status"], o["said"][:300])
for node in club.all:
    for line in collections.Counter(l[13:200] for l in club.log(node).splitlines() if re.search("ERROR|Exception", l)).most_common(3):
        print(node, line)
broken = [promise for promise in bad if "(" not in promise]
finish(not broken, ", ".join(f"{promise} x{len(bad[promise])}" for promise in broken) or "every promise held")
