"""Plays one story, in namespaces of its own."""

import os
import sys
import traceback
from pathlib import Path

from conformance.history import testbed
from conformance.machines import isolation
from conformance.shop import stories
from conformance.shop.club import Club

LONGEST_S = 480


def play(story: str, seed: int, out: Path, films: Path, lumen: Path, former: Path) -> None:
    scratch = isolation.enter(LONGEST_S)
    testbed.prepare_namespace()
    club = Club(former if story == "gate" else lumen, scratch, out, films, seed)
    try:
        if story == "gate":
            stories.gate(club, lumen)
        else:
            stories.STORIES[story](club)
    except TimeoutError:  # the ledger has the step that failed
        pass
    finally:
        club.close()


if __name__ == "__main__":
    try:
        play(sys.argv[1], int(sys.argv[2]), *map(Path, sys.argv[3:]))
        os._exit(0)
    except Exception:
        traceback.print_exc()
        os._exit(isolation.RUN_FAILED)  # without waiting for the clients' threads
