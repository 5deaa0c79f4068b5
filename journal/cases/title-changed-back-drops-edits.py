"""SG16, docs/tasks/films.md: a correction "goes on sale in one commit with its corrected twin and its notes".

Trigger: a show is retitled with 'publish NEW --from OLD', and its notes are edited under the new title: uncleared captions are removed, a song
is moved. Then it gets its old title back in the same way. The command exits with 0, and the title is sold with the notes from before the edit.
Cause: the result has the first show's id, which is still on sale, so ShowCatalogue.takesOver is false (isOnSale), and correct() only fills
in notes that were never set. Nothing says that the source's notes were dropped.
Control: it gets a third title.
"""
import os, sys
sys.path += [os.path.join(folder, "corrections") for folder in sys.path]
from notes_kit import *

c = Shop().open()
c.published("encore", "--video", film_with_notes())
c.published("encore live", "--from", "encore")
edited = edit_notes(c, "encore live")
last = "encore 2" if CONTROL else "encore"
status, said, _ = c.publish(last, "--from", "encore live")
now = c.about(last)
finish(status != 0 or same_notes(now, edited), f"the source has {told(edited)}; the retitling exits with {status} ({said[-150:]}), and its result has {told(now)}")
