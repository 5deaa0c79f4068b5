#!/usr/bin/env python3
"""U15 (finish checks that every node runs the new release) and F10 (commands go by the cluster's map, not the file).

Trigger: a cluster of 0.6.1 has got a site s2, by copying the file to its machines. 'upgrade nodes --finish' is run with a copy of the file from
before that. With --control it has the present file. It says that the upgrade is finished, while s2 runs 0.6.1 and is shut out of the log.
Cause: as in restores/finish-by-older-file-strands-trace-group. Before the gate ClusterArgument.read() gives the file's nodes, and drops
KnownMap's doubt that the cluster has others. ReleaseCheck asks only those, and MapHandOver.check never compares their map with the file's.
"""
import sys, os, harness
sys.path.append(os.path.join(os.path.dirname(harness.__file__), "restores"))
from keeper_kit import *

old = old_lumen()
c = Club(launcher=old)
c.publish()
older = shutil.copy(c.file, c.folder + "/older.yaml")
c.add_site("s2")
must("keys", "issue", c.file, launcher=old)
c.start(*REGISTRARS, *STORES, *ORIGINS, "s1", "s2")
c.ready()
ticket = c.sell("ann", life_s=3600)
need(c.knock(ticket, "s2") == "plays", "s2 does not play")

c.launcher = LUMEN
for wave in (*zip(REGISTRARS, STORES), ("s1", "origin1"), ("origin2",)):
    c.term(*wave)
    c.start(*wave)
    c.ready()
# All but s2 are done, so the command has s2 left to restart, which this --with cannot do.
status, said = run("upgrade", "nodes", c.file if CONTROL else older, "--finish", "--with", "false")
say("upgrade:", status, one_line(said, 700))
if status:
    finish(True, "the upgrade was not finished: " + one_line(said))
time.sleep(5)
revoked, text = run("revoke", c.file, "--viewer", "ann")
time.sleep(10)
s2 = c.status("s2")
finish(False, f"the upgrade exited with 0, and s2 runs {s2.get('version')} ({s2.get('problem') or 'ready'}). A revoke exits with {revoked} "
       f"({one_line(text, 200)}), and 10 s later the ticket at s2: {c.knock(ticket, 's2', 5)}")
