"""Plays one story, in namespaces of its own."""

import os
import sys
import traceback
from pathlib import Path

from conformance.history import stories, testbed
from conformance.history.trial import Trial
from conformance.machines import isolation

LONGEST_S = 600


def play(story: str, seed: int, folder: Path, lumen: Path, former: Path) -> None:
    testbed.prepare_namespace()
    trial = Trial(lumen if story in stories.STORIES else former, folder, seed)
    try:
        if story in stories.STORIES:
            stories.STORIES[story](trial)
        else:
            if story == "upgrade-bucket":
                trial.bed.use_bucket()
            stories.upgrade(trial, lumen)
    except TimeoutError:  # the history has the step that failed
        trial.workload.stop()
    trial.history.close()


if __name__ == "__main__":
    isolation.enter(LONGEST_S)
    try:
        play(sys.argv[1], int(sys.argv[2]), *map(Path, sys.argv[3:]))
        os._exit(0)
    except Exception:
        traceback.print_exc()
        os._exit(isolation.RUN_FAILED)  # without waiting for the clients' threads
