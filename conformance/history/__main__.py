"""Records and judges histories of the control log, on real processes under faults. Needs root.

Exits with 0 if every promise held, 1 if one did not, 2 for bad input, and 3 if a run failed.
"""

import argparse
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from conformance.history import events, linear, maps, play, service, stories
from conformance.judge import case, report, timeliness, traces
from conformance.machines import isolation

LUMEN = Path(__file__).parents[2] / "lumen"
UPGRADES = ["upgrade-folder", "upgrade-bucket"]
LOG_STOPS = ("two-down", "lost-disks", "lost-rack", "restores")


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser("python3 -m conformance.history", description=__doc__)
    parser.add_argument("folder", type=Path, help="a run that is there already is only judged")
    parser.add_argument(
        "stories", nargs="*", metavar="STORY",
        help=f"default: all of {' '.join([*stories.STORIES, *UPGRADES])}",
    )
    parser.add_argument("--seed", type=int, default=1, help="picks the faults and the clocks")
    parser.add_argument("--jobs", type=int, default=1, help="stories at once; each takes 3 cores")
    parser.add_argument("--lumen", type=Path, default=LUMEN, help="the product's launcher")
    parser.add_argument("--former", type=Path, help="the launcher of the last release")
    return parser


def _judge(story: str, folder: Path) -> bool:
    history = events.read(folder / "history.jsonl")
    judges = [linear.revocations, linear.catalogue, service.steps]
    judges += [linear.schedule, maps.maps] * story.endswith("-plans")
    judges += [service.one_down] * (story == "one-down")
    judges += [service.two_down] * story.startswith(LOG_STOPS)
    verdicts = {judge.__name__: judge(history) for judge in judges}
    if verdicts["steps"].held and (folder / "record").exists():
        seen = case.read(folder / "cluster.yaml", folder / "record", folder / "judged")
        watchers = [timeliness.base_deadline, timeliness.resume] if story == "two-down" else [
            timeliness.base_deadline, *[traces.traces] * (story in UPGRADES)
        ]
        verdicts |= {judge.__name__: judge(seen) for judge in watchers}
    for name, verdict in verdicts.items():
        report.print_verdict(name, verdict)
    if story == "amnesia":
        caught = verdicts.pop("revocations").violations > 0
        print(f"A control: revocations must fail, and {'did' if caught else 'DID NOT'}.")
        return caught
    return all(verdict.held for verdict in verdicts.values())


def _run(options: argparse.Namespace) -> int:
    known = [*stories.STORIES, *UPGRADES * bool(options.former)]
    if unknown := set(options.stories) - set(known):
        raise ValueError(f"no such story, or it needs --former: {' '.join(unknown)}")
    launchers = [path.resolve(strict=True) for path in (options.lumen, options.former or LUMEN)]

    def record(story: str) -> Path:
        folder: Path = options.folder.resolve() / f"{story}-{options.seed}"
        if not folder.exists():
            arguments = map(str, [story, options.seed, folder, *launchers])
            with isolation.start(play.__name__, *arguments) as run:
                run.wait()
        return folder

    status, chosen = 0, options.stories or known
    with ThreadPoolExecutor(options.jobs) as threads:
        for story, folder in zip(chosen, threads.map(record, chosen)):
            print(f"{folder.name:22}{'checked':>9}{'broken':>8}{'undecided':>10}")
            try:
                status = max(status, not _judge(story, folder))
            except (ValueError, OSError) as error:
                print(f"    the run failed: {error}")
                status = isolation.RUN_FAILED
            sys.stdout.flush()
    return int(status)


if __name__ == "__main__":
    try:
        sys.exit(_run(_parser().parse_intermixed_args()))
    except (ValueError, OSError) as error:
        print(f"conformance: {error}", file=sys.stderr)
        sys.exit(2)
