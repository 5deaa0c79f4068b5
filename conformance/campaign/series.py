"""Plays plans one after another, and judges each while the next one plays."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from contextlib import redirect_stdout
from pathlib import Path

from conformance.campaign import plan, random_plan
from conformance.campaign.plan import Plan
from conformance.judge import case, report
from conformance.machines import isolation

PLANS = Path(__file__).parent.parent / "plans"
ALL = ["control", "sites", "backend", "clocks", "upkeep", "deletes", "random-1"]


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
    judged = {}
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as judges:
        for name, one in plans.items():
            print(f"{name}: {one.about} ({one.seconds:.0f} s)", flush=True)
            (folder / name).mkdir()
            one.write(folder / name / "plan.json")
            arguments = [str((folder / name).resolve()), str(viewers), *lumen]
            with isolation.start("conformance.campaign.play", *arguments, under=under) as player:
                if player.wait() == 0:
                    judged[name] = judges.submit(_judge, folder / name)
    statuses = []
    for name in plans:
        statuses.append(judged[name].result() if name in judged else isolation.RUN_FAILED)
        print(f"\n{name}: {['passed', 'FAILED', '', 'DID NOT FINISH'][statuses[-1]]}")
        if name in judged:
            print((folder / name / "verdict.txt").read_text(), end="")
    return 1 if 1 in statuses else max(statuses)


def _judge(folder: Path) -> int:
    evidence = case.read(folder / "cluster.yaml", folder / "record", folder / "shows")
    with (folder / "timeline.txt").open("w") as file, redirect_stdout(file):
        report.print_timeline(evidence)
    with (folder / "verdict.txt").open("w") as file, redirect_stdout(file):
        must_fail = plan.read(folder / "plan.json").must_fail
        return 0 if report.print_verdicts(evidence, report.CAMPAIGN_JUDGES, must_fail) else 1
