"""S5, SG16, docs/tasks/films.md: a repeated cut "repairs that correction from its source, and the title keeps its version".

Trigger: a film is cut. The operator tries other rates in the manual's way (publish the film again, correct the new id), dislikes
the result and unpublishes that correction, so the title sells the first cut again. Later the first cut's command is repeated, as the
manual says for a repair, a twin or a rendition. It exits with 0, the unpublished show is back, and the title sells it.
Cause: Lineage.addSteps lists the recipes of every encoding of the film, the newest first and unpublished ones too, and
CorrectionSource.find takes the first that matches, not the one that made the show on sale.
Control: the trial's correction is never made.
"""
import os, sys
sys.path += [os.path.join(folder, "corrections") for folder in sys.path]
from notes_kit import *

c = Shop().open()
master = film("concert.mkv", 4)
cut = ("encore", "--from", "encore", "--keep-seconds", "0-3")
c.published("encore", "--video", master)
good = c.published(*cut)
other = c.published("encore", "--video", master, "--sound-kbps", "64")
trial = ""
if not CONTROL:
    trial = c.published("encore", "--from", other, "--keep-seconds", "0-3")
    need(trial != good, "the trial is no new show")
    ok("unpublish", c.file, trial)
    need(c.sell(trial) is None, "the trial is still sold")
need(claims(c.sell("encore"))["show"] == good, "the first cut is not on sale")
status, said, made = c.publish(*cut)
sold = claims(c.sell("encore"))["show"]
finish(sold == good and status == 0, f"the repeat exits with {status} ({said[-200:]}), and the title sells {sold[:8]}; its version was {good[:8]}, and {trial[:8] or 'nothing'} was unpublished")
