"""A store that returns on a copy from a lost branch brings back a show's traces that were deleted with status 0, after the rebuild that it asks for.

Promise: T8, T12, T13 (a delete 'outlasts any old copy of the stores' folders'); docs/design/traces.md ('A disk may return with a generation of a lost
branch... a delete since then covers it'); docs/tasks/traces.md (for such a disk, do 'Nothing').
Trigger: nightly copies. On Tuesday the cluster is rebooted, and viewers save. All is put back to Monday, and the show's traces are deleted. Then one
store starts on Tuesday's copy. It is not ready, and says to run 'lumen control rebuild'. An export with another store down then has its chunks. With --old it runs 0.7.0 (LUMEN_070).
With --control there is no reboot on Tuesday, but a refund,
so that the same rebuild is needed and the chunks are in a generation that the delete has named.
The rebuild names --from origin1, since without it the lost branch may be chosen, which loses the delete itself.
Cause: the disk's copy of the log has parted, so ErasureFollower.write does nothing until the rebuild. That opens a new run, in which
Generations.coversUnnamed (erasedIn == run) is false, so GenerationFollower never erases the strays there, and MergedRead exports them. The design page
excepts a log that was 'rebuilt again after the delete', but the disk's own return forces that rebuild, so the rule cannot act on the disk that it is for.
"""
import os, sys, harness
sys.path.append(os.path.join(os.path.dirname(harness.__file__), "restores"))
from keeper_kit import *

ALL = (*REGISTRARS, *STORES, "origin1", "s1")
c = Club(launcher=(NODE := os.environ["LUMEN_070"] if "--old" in sys.argv else LUMEN))
show = c.publish(seconds=5)
c.start(*ALL)
c.ready()
saved = c.save(people("mon", 2))
c.term()
monday = c.copy_data(*ALL)
if not CONTROL:
    forget_witnesses(c.folder)


def start():
    c.start(*ALL)
    need(until(lambda: all(map(c.status, ALL)), 90), "the nodes do not start")
    if not until(lambda: c.sale(["probe"]), 12):
        say("control rebuild:", one_line(run("control", "rebuild", c.file, "--skip-silent", launcher=NODE)[1]))
    c.ready()


start()
saved |= c.save(people("tue", 4))
need(call(c, "origin1", "/v1/refunds", {"viewer": "probe"})[0] == 200, "no refund")
time.sleep(1)
c.term()
tuesdays_store = c.copy_data("traces3")

monday()
start()
say(must("traces", "delete", c.file, "--show", show, launcher=NODE))
need(c.export(NODE)[:2] == (0, set()), "the delete has left chunks")

c.cut_power("traces3")
tuesdays_store()
c.start("traces3")
until(lambda: c.is_ready("traces3") or "control rebuild" in json.dumps(c.status("traces3")), 40)
time.sleep(5)
say("traces3:", c.status("traces3").get("problem") or "ready")
status, held, text = c.export(NODE)
say(f"an export has status {status}, and {len(held)} chunks")
if not c.is_ready("traces3"):
    say("control rebuild:", one_line(must("control", "rebuild", c.file, "--from", "origin1", launcher=NODE)))
c.ready()
time.sleep(8)
say("unpurged deletes:", [c.metric(store, "lumen_traces_unpurged_deletes") for store in STORES], "chunks at each store:",
    [call(c, store, "/v1/traces/shows/" + show)[1] for store in STORES])
back = {}
for down in (None, "traces1"):
    if down:
        c.kill(down)
    status, held, text = c.export(NODE)
    need(status == 0, "no export: " + text)
    back[f"{down or 'no store'} down"] = len(held & saved)
finish(not any(back.values()), f"of {len(saved)} chunks that were saved before the delete, exports with status 0 have {back}")
