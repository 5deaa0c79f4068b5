"""HL9, SG16: a plain rendition follows a correction. A correction that cannot bring it along must fail, as it does if the rendition is missing at its start.

Trigger: shows lie in a bucket. While a retitling has copied the tiles and is about to write the new manifest, somebody unpublishes the misspelt title. (A gateway delays
that one request; for a two-hour show the listing before it takes 50 requests.) The retitling exits with 0 and no word of it. The show is on sale without HLS, and the only copy of that is gone.
Cause: PlainCorrection.addTo returns PlainFolder.copyTo's false, which here means 'the source is gone', and PublishCommand.correct takes it for 'the cut leaves no segment'.
Control: the old title is unpublished after the retitling.
"""
import os, sys
sys.path[1:1] = [os.path.join(it, "corrections") for it in sys.path]
from notes_kit import *
from shows.shows_kit import Minio

c = Shop()
store = Minio(c)
c.open()
old = c.published("encroe", "--video", film_with_notes(), "--plain")
need(c.about("encroe")["plain"], "the source has no rendition")
reached, go_on, result = threading.Event(), threading.Event(), []


def delay(request):
    if request.command == "PUT" and request.path.split("?")[0].endswith("/manifest") and not CONTROL:
        reached.set()
        go_on.wait(120)


store.before = delay
retitling = threading.Thread(target=lambda: result.extend(c.publish("encore", "--from", "encroe")), daemon=True)
retitling.start()
retitling.join(120) if CONTROL else need(reached.wait(120), "the retitling wrote no manifest")
takedown = threading.Thread(target=lambda: lumen("unpublish", c.file, "encroe"), daemon=True)
takedown.start()
need(until(lambda: not store.keys(old), 60), "the source was not deleted")
go_on.set()
retitling.join(120)
takedown.join(60)
status, said, show = result
until(lambda: status != 0 or (c.about("encore") or {}).get("plain"), 10)
finish(status != 0 or c.about("encore")["plain"], f"the retitling exits with {status} ({said}), and the show has plain: {(c.about('encore') or {}).get('plain')}")
