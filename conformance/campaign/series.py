"""Plays plans one after another, and judges each while the next one plays."""

import io
import sys
from contextlib import redirect_stdout
from dataclasses import replace
from multiprocessing import Process
from pathlib import Path

from conformance.campaign import plan, random_plan
from conformance.campaign.plan import Plan
from conformance.judge import case, report
from conformance.machines import isolation

PLANS = Path(__file__).parent.parent / "plans"
ALL = [
    "control", "sites", "flapping", "backend", "clocks", "upkeep", "deletes", "withdrawals",
    "steering", "machines", "owners", "erasure", "random-1",
]
OUTCOMES = {0: "passed", 1: "FAILED", isolation.RUN_FAILED: "DID NOT FINISH"}


def choose(words: list[str]) -> dict[str, Plan]:
    """A word is the name of one of the suite's plans, `random-SEED`, or a file."""
    plans = {}
    for word in words or ALL:
        name, seed = Path(word).stem, word.removeprefix("random-")
        if name in plans:
            raise ValueError(f"two plans are named {name}")
        if seed != word and seed.isdigit():
            plans[name] = random_plan.draw(int(seed))
        else:
            plans[name] = plan.read(PLANS / f"{word}.json" if word in ALL else Path(word))
    return plans


def run(
    folder: Path, plans: dict[str, Plan], viewers: int, lumen: list[str], under: list[str]
) -> int:
    """Returns the exit status."""
    if obstacle := isolation.obstacle():
        raise OSError(f"a campaign cannot run here: {obstacle}")
    folder.mkdir(parents=True)
    judges = {}
    for name, one in plans.items():
        print(f"{name}: {one.about} ({one.seconds:.0f} s)", flush=True)
        (folder / name).mkdir()
        one.write(folder / name / "plan.json")
        arguments = [str((folder / name).resolve()), str(viewers), *lumen]
        with isolation.start("conformance.campaign.play", *arguments, under=under) as player:
            if player.wait() == 0:
                judges[name] = Process(target=_judge, args=(folder / name,), daemon=True)
                judges[name].start()
    statuses = []
    for name in plans:
        status, verdict = isolation.RUN_FAILED, folder / name / "verdict.txt"
        if name in judges:
            judges[name].join()
        if verdict.exists():
            status = 1 if judges[name].exitcode else 0
        print(f"\n{name}: {OUTCOMES[status]}")
        print(verdict.read_text() if verdict.exists() else "", end="")
        statuses.append(status)
    return 1 if 1 in statuses else max(statuses)


def _judge(folder: Path) -> None:
    evidence = case.read(folder / "cluster.yaml", folder / "record", folder / "shows")
    played = plan.read(folder / "plan.json")
    evidence = replace(evidence, least_delays=played.least_delays())
    with (folder / "timeline.txt").open("w") as file, redirect_stdout(file):
        report.print_timeline(evidence)
    with redirect_stdout(io.StringIO()) as verdict:
        judges = report.CAMPAIGN_JUDGES + report.further_judges(evidence)
        passed = report.print_verdicts(evidence, judges, played.must_fail)
    (folder / "verdict.txt").write_text(verdict.getvalue())
    sys.exit(0 if passed else 1)
