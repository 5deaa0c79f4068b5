"""Checks what a shop sells and takes back, on real processes under faults. Needs root.

Exits with 0 if every promise held, 1 if one did not, 2 for bad input, and 3 if a run failed.
"""

import argparse
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from conformance.judge import capacity, case, media, one_site, report, timeliness, traces
from conformance.judge.verdict import Verdict
from conformance.machines import isolation
from conformance.shop import events, films, judges, play, stories, watching

LUMEN = Path(__file__).parents[2] / "lumen"
TIMED = ["terms", "groups", "shares", "mirror"]  # these judge deadlines, and so run alone


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser("python3 -m conformance.shop", description=__doc__)
    parser.add_argument("folder", type=Path, help="a run that is there already is only judged")
    parser.add_argument(
        "stories", nargs="*", metavar="STORY",
        help=f"default: all of {' '.join(stories.STORIES)}, and gate with --former",
    )
    parser.add_argument("--seed", type=int, default=1, help="picks the tries and some faults")
    parser.add_argument("--lumen", type=Path, default=LUMEN, help="the product's launcher")
    parser.add_argument("--former", type=Path, help="the launcher of the last release")
    return parser


def verdicts(story: str, folder: Path, ledger: list[events.Event]) -> dict[str, Verdict]:
    found = {"steps": judges.steps(ledger)}
    if not (folder / "record").exists():
        return found
    seen = case.read(folder / "cluster.yaml", folder / "record", folder / "shows")
    headsets = watching.read_headsets(folder / "headsets")
    ledger = [
        *ledger, *watching.uses_of_crowd(seen, ledger), *watching.uses_of_headsets(headsets, ledger)
    ]
    found |= {judge.__name__: judge(ledger) for judge in (judges.denials, judges.good_tickets)}
    on_the_wire = [media.tile_bytes, capacity.grant_terms, one_site.one_site]
    on_the_wire += [timeliness.base_deadline, timeliness.resume, traces.traces] * (story in TIMED)
    found |= {judge.__name__: judge(seen) for judge in on_the_wire}
    # A site moves a seek outside the ticket's range to its start, which `order` does not know.
    unmoved = {name: seen.record[name] for name in seen.record if not name.startswith("roamer")}
    found["order"] = media.order(replace(seen, record=unmoved))
    if story == "shares":
        return found | {"links": watching.links(seen, ledger)}
    found["link_capacity"] = capacity.link_capacity(seen)
    if story == "mirror":
        return found
    manifest = next(folder.glob("shows/*/manifest")).read_bytes()
    found["terms"] = judges.terms(ledger, films.key_segments(manifest))
    found["erasures"] = judges.erasures(ledger)
    if story == "groups":
        found["groups"] = watching.groups(seen, ledger)
    if headsets:
        found["displays"] = watching.displays(headsets, ledger, seen.origin)
        found["pictures"] = watching.pictures(headsets, ledger, folder)
    return found


def _run(options: argparse.Namespace) -> int:
    known = [*stories.STORIES, *["gate"] * bool(options.former)]
    if unknown := set(options.stories) - set(known):
        raise ValueError(f"no such story, or it needs --former: {' '.join(unknown)}")
    launchers = [path.resolve(strict=True) for path in (options.lumen, options.former or LUMEN)]
    root, chosen = options.folder.resolve(), options.stories or known
    folders = {story: root / f"{story}-{options.seed}" for story in chosen}
    if not (root / "films").exists():
        films.make(launchers[0], root / "films")

    def record(story: str) -> None:
        if not folders[story].exists():
            folders[story].mkdir()
            arguments = map(str, [story, options.seed, folders[story], root / "films", *launchers])
            with isolation.start(play.__name__, *arguments) as run:
                run.wait()

    for story in (story for story in chosen if story in TIMED):
        record(story)
    with ThreadPoolExecutor() as threads:
        list(threads.map(record, chosen))
    status = 0
    for story, folder in folders.items():
        print(f"{folder.name:22}{'checked':>9}{'broken':>8}{'undecided':>10}")
        try:
            ledger = events.read(folder / "ledger.jsonl")
            for name, verdict in verdicts(story, folder, ledger).items():
                report.print_verdict(name, verdict)
                status = max(status, not verdict.held)
        except (ValueError, OSError) as error:
            print(f"    the run failed: {error}")
            status = isolation.RUN_FAILED
    return int(status)


if __name__ == "__main__":
    try:
        sys.exit(_run(_parser().parse_intermixed_args()))
    except (ValueError, OSError) as error:
        print(f"conformance: {error}", file=sys.stderr)
        sys.exit(2)
