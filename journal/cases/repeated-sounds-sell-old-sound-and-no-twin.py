"""SG16, HL9, docs/tasks/films.md: after the film gets a twin, "the title goes on selling the correction. Repeat the corrections, in their order,
to give it the rendition or the twin". DESIGN 4: adding a codec never changes which version is on sale.

Trigger: a show's sound was replaced twice (mix a, then mix b). The film is published in AV1, and both commands are repeated in their order.
Both exit with 0. After the first the title is sold with the rejected mix a, and after the second it still has no twin.
Cause: CorrectionSource.find takes a sound that was replaced since for one to be put back, and so corrects the show on sale, which has no
twin, and not the film. The second repeat then starts from that show too.
Control: the sound was replaced once.
"""
import os, sys
sys.path += [os.path.join(folder, "corrections") for folder in sys.path]
from notes_kit import *

c = Shop().open()
master = film("concert.mkv", 3)
c.published("encore", "--video", master)
steps = []
for name, pitch in [("a", 400), ("b", 700)][CONTROL:]:
    ffmpeg(f"-f lavfi -i sine={pitch}:d=3:r=48000 -ac 2 {name}.wav")
    steps.append(("encore", "--from", "encore", "--new-sound", path(name + ".wav")))
right = [c.published(*step) for step in steps][-1]
c.published("encore", "--video", master, "--codec", "av1")
sold = []
for step in steps:
    c.published(*step)
    sold.append(claims(c.sell("encore"))["show"])
time.sleep(3)
ticket = claims(c.sell("encore"))
twin = [key for key, value in ticket.items() if key != "show" and re.fullmatch(r"[0-9a-f]{64}", str(value))]
finish(set(sold) == {right} and twin, f"the title sold {right[:8]}; after each repeat it sells {[it[:8] for it in sold]}, and at the end its ticket names {'a' if twin else 'no'} twin ({sorted(ticket)})")
