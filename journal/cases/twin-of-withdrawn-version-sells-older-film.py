"""S4, R23, DESIGN 4: a title sells its newest version, and "adding a codec never changes which version is on sale".

Trigger: a title has a film, and later a remaster, which it sells. By mistake the old film is published again at another rate, and in AV1.
The operator unpublishes that new H.264 id. The title then sells the first show of the old film, and not the remaster, which is newer.
Cause: the twin took the first place in the title (Lineage.ahead is empty), and stays when the id goes, since the first show shares it.
ShowCatalogue.version follows the newest entry, the twin, to its H.264 show however old that is (Version.of).
Control: no twin is published.
"""
import os, sys
sys.path += [os.path.join(folder, "corrections") for folder in sys.path]
from notes_kit import *

c = Shop().open()
old = film("old.mkv", 3)
first = c.published("encore", "--video", old)
remaster = c.published("encore", "--video", film("remaster.mkv", 2))
mistake = c.published("encore", "--video", old, "--sound-kbps", "64")
if not CONTROL:
    c.published("encore", "--video", old, "--codec", "av1")
said = ok("unpublish", c.file, mistake)
sold = claims(c.sell("encore"))["show"]
finish(sold == remaster, f"after the unpublishing the title sells {sold[:8]}; the remaster is {remaster[:8]}, and the show that it replaced {first[:8]}")
