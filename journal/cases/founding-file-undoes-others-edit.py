#!/usr/bin/env python3
"""F4: 'map apply' refuses a file that would undo somebody else's edit of the map, unless --overwrite is given.

Trigger: Ann's file has founded the cluster. Bob pulls the map into his copy, lowers a site's link_mbps to what its link now carries, and applies
that. Ann then edits something else in her file, and applies it. With --control Ann has once run 'map apply' on her unchanged file, which
changes nothing in the cluster.
Cause: founding writes no .cluster.yaml.map, so MapBasis.ageOf calls the founding file CURRENT only while the map is the founding one, and then
UNKNOWN, like a template. MapRollOut.refuseIfOutdated refuses only OUTDATED. So every cluster's first file is unguarded until its first apply.
"""
import sys, os, harness
sys.path.append(os.path.join(os.path.dirname(harness.__file__), "restores"))
from keeper_kit import *

c = Club()
c.start(*REGISTRARS, *STORES, "origin1", "s1")
c.ready()
if CONTROL:
    must("map", "apply", c.file)
bob = c.folder + "/bob.yaml"
shutil.copy(c.file, bob)
must("map", "pull", bob)
text = open(bob).read()
open(bob, "w").write(text.replace("link_mbps: 500", "link_mbps: 100"))
say("Bob:", one_line(must("map", "apply", bob)))
c.edit("    link_mbps: 500", "    link_mbps: 500\n    max_guests: 7")
status, said = run("map", "apply", c.file)
must("map", "pull", bob)
link = re.search(r"link_mbps: ([\d.]+)", open(bob).read()).group(1)
finish(float(link) == 100, f"Ann's apply exited with {status}, and the site's link_mbps is {link}, where Bob had set 100: {one_line(said)}")
