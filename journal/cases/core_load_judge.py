"""Judges the record of core-load-under-faults.py: sales, refunds, uploads, exports, deletes, viewing records and plays."""
import collections

INF = float("inf")


def digest(name, events):
    """What one player did and saw."""
    p = dict(name=name, viewer=name.split("#")[0], opened=events[0][0], cams={}, saved={}, sent={}, refused=set(), welcomes=[], seconds=set(), sid=None,
             failed=None, closed=None, close_at=None, report=None, media=[], played=0.0, sites={})
    state, since = None, 0
    for at, word, f in events:
        if word == "dialcam":
            p["cams"][f[0]] = int(f[1])
        elif word == "upload":
            p["sent"].setdefault(f[1], dict(first=at, number=int(f[2]), camera=p["cams"][f[0]]))["last"] = at
        elif word == "receipt" and f[2] == "0":
            p["saved"].setdefault(f[1], at)
        elif word == "receipt" and f[2] == "1":
            p["refused"].add((at, f[1]))
        elif word == "welcome":
            p["welcomes"].append((at, f[1]))
            p["sites"][f[0]] = f[1]
        elif word in ("base", "grant"):
            p["media"].append(at)
        elif word == "frame":
            p["seconds"].add(int(f[0]))
        elif word == "report":
            p["sid"], p["report"] = "%016x" % (int(f[1]) % 2 ** 64), f
        elif word == "failed":
            p["failed"] = (at, f[0], " ".join(f[1:]))
        elif word == "close":
            p["close_at"] = at
        elif word == "closed":
            p["closed"] = dict(at=at, stalled=int(f[1]) / 1000, pending=int(f[3]), lost=int(f[4]))
        elif word == "state":
            p["played"] += at - since if state == "PLAYING" else 0
            state, since = f[0], at
    return p


def judge(h):
    bad, seen = collections.defaultdict(list), collections.Counter()
    players = [digest(name, events) for name, events in h["events"].items() if name != "-"]
    ops = collections.defaultdict(list)
    for op in h["ops"]:
        ops[op["kind"]].append(op)
        seen[f"{op['kind']} {op['status']}"] += 1
    sales, ids = h["sales"], h["ids"]
    bans = lambda viewer: [d for d in ops["delete"] if d["viewer"] == viewer]
    banned_by = lambda viewer, t: any(d["status"] == 0 and d["end"] < t for d in bans(viewer))
    maybe_banned = lambda viewer, t: any(d["start"] < t for d in bans(viewer))
    crashes = [(f[0], f[2]) for f in h["faults"] if f[1] in ("kill", "crash") and f[2][0] == "s"]
    for p in players:
        sale = sales[p["name"]]
        refunds = [r for r in ops["refund"] if r["body"].get("order") == sale["order"] or r["body"].get("viewer") == p["viewer"]]
        sure = min((r["end"] for r in refunds if r["status"] == 200 and r["start"] > sale["end"]), default=INF)
        p["refunded"] = any(r["end"] > sale["start"] or r["status"] not in (200, 202) for r in refunds)
        if sure < INF:
            seen["players with a confirmed refund"] += 1
            if any(at > sure + 0.5 for at, _ in p["welcomes"]) or p["opened"] > sure and p["welcomes"]:
                bad["K8 door opened after a refund"].append((sure, p["name"], p["welcomes"]))
            if p["media"] and p["media"][-1] > sure + 1.5:
                bad["SF6 served after a refund"].append((sure, p["name"], p["media"][-1] - sure))
        rival = sum(q["viewer"] == p["viewer"] for q in players) > 1
        if p["failed"] and not (p["failed"][1] == "BAD_TICKET" and (p["refunded"] or "probe" in p["name"]) or p["failed"][1] == "SUPERSEDED" and rival):
            bad["K23/J7 stopped with no cause"].append((p["failed"][0], p["name"], p["failed"]))
        for at, key in p["refused"]:
            if not maybe_banned(p["viewer"], at):
                bad["T2 good chunk refused"].append((at, p["name"], key[:8]))
        for key, at in p["saved"].items():
            seen["saved chunks"] += 1
            if banned_by(p["viewer"], p["sent"][key]["first"]):
                bad["T11 saved after a delete"].append((at, p["name"]))
        if p["closed"] and p["closed"]["pending"] and not p["refunded"]:
            bad["(J4 unsaved at close)"].append((p["close_at"], p["name"], p["closed"]["pending"], p["failed"]))
    sent = {(p["viewer"], key): (p, c) for p in players for key, c in p["sent"].items()}
    for e in ops["export"]:
        rows = {(r[1], r[4]): r[0] for r in e["rows"] if not r[1].startswith("warm-up")}
        for (viewer, key), show in rows.items():
            seen["exported chunks checked"] += 1
            if (viewer, key) not in sent:
                bad["T8 never sent"].append((e["start"], viewer, key[:8]))
                continue
            p, c = sent[viewer, key]
            if show != ids[c["camera"]]:
                bad["EM18 under another camera"].append((e["start"], viewer, key[:8]))
            if banned_by(viewer, e["start"]):
                bad["T11 deleted viewer exported"].append((e["start"], viewer))
            if any(d["status"] == 0 and d["show"] == show and p["saved"].get(key, INF) < d["start"] and d["end"] < e["start"] for d in ops["delete-show"]):
                bad["T12 deleted chunk exported"].append((e["start"], viewer, key[:8]))
        for (viewer, key), (p, c) in sent.items() if e["status"] == 0 else ():
            gone = maybe_banned(viewer, e["end"]) or any(d["show"] == ids[c["camera"]] and d["start"] < e["end"] and (d["status"] != 0 or c["first"] < d["end"]) for d in ops["delete-show"])
            if p["saved"].get(key, INF) < e["start"] and not gone and (viewer, key) not in rows:
                bad["B6/T8 saved chunk not exported"].append((e["start"], viewer, key[:8]))
    for q in ops["viewings"]:
        if q["status"] != 200:
            continue
        last = q is ops["viewings"][-1]
        for r in q["viewings"]:
            if banned_by(r["viewer"], q["start"]):
                bad["V1 deleted viewer listed"].append((q["start"], r["viewer"]))
        if q["missing"]:
            continue
        for p in players:
            mine = [r for r in q["viewings"] if r["viewer"] == p["viewer"] and r.get("sid") == p["sid"]]
            if not p["sid"] or not p["closed"] or p["closed"]["at"] > q["start"] or maybe_banned(p["viewer"], q["end"]):
                continue
            crashed = any(p["opened"] < at < p["closed"]["at"] + 6 and site in p["sites"].values() for at, site in crashes)
            seen["records checked"] += 1
            if len(mine) != 1:
                if mine or not crashed:
                    bad["V4 not one record"].append((q["start"], p["name"], len(mine)))
                continue
            r, tag = mine[0], " (beside a crash)" if crashed else ""
            if not last:
                continue
            what = (p["close_at"], p["name"])
            parts = {s for a, b in r.get("played", []) for s in range(a, b)}
            if r.get("order") != sales[p["name"]]["order"]:
                bad["V19 order"].append((*what, r.get("order")))
            if abs(r["played_ms"] / 1000 - p["played"]) > 1.5:
                bad["V7 played_ms" + tag].append((*what, r["played_ms"], round(p["played"], 1), r["end"]))
            if abs(r["bsda"] - p["closed"]["stalled"]) > 150:
                bad["V7 bsda" + tag].append((*what, r["bsda"], p["closed"]["stalled"], r["end"]))
            if sum(s["ms"] for s in r.get("stalls", [])) > r["bsda"]:
                bad["V18 stalls"].append((*what, r["stalls"], r["bsda"]))
            want = {None: ("left", "finished"), "BAD_TICKET": ("bad_ticket",), "SUPERSEDED": ("superseded",)}.get(p["failed"] and p["failed"][1], ())
            if r["end"] not in want:
                bad["V7 end" + tag].append((*what, r["end"], r["site"], p["failed"]))
            inner = {s for s in p["seconds"] if s - 1 in p["seconds"] and s + 1 in p["seconds"]}
            if len(inner - parts) > (17 if crashed else 1):
                bad["V19 played lacks" + tag].append((*what, sorted(inner - parts)))
            if len(parts - p["seconds"]) > 1:
                bad["V19 played has more"].append((*what, sorted(parts - p["seconds"])))
        for r in q["viewings"] if last else ():
            if not r.get("sid") and r["end"] != "refused" and any(p["viewer"] == r["viewer"] for p in players) and all(p["sid"] for p in players if p["viewer"] == r["viewer"] and p["welcomes"]):
                bad["V18 loose piece"].append((q["start"], r))
            if r["end"] == "watching":
                bad["V7 still watching"].append((q["start"], r))
    for q in ops["plays"]:
        listed = ops["viewings"][-1]["viewings"]
        if q["status"] == 200 and q["body"]["whole"]["played_s"] != sum(b - a for r in listed for a, b in r.get("played", [])):
            bad["SF12 played_s"].append((q["start"], q["body"]["whole"]))
    return bad, seen
