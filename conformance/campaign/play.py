"""Plays one plan and records it. `isolation.start` runs this, with a folder that holds the plan.

Arguments: the folder, the number of viewers, and the command that runs the product.
"""

import multiprocessing
import resource
import shutil
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from conformance import cluster
from conformance.campaign import plan, remains
from conformance.campaign.deployment import Deployment
from conformance.campaign.faults import Faults
from conformance.client import export
from conformance.client.audience import Audience
from conformance.client.operator import Operator
from conformance.client.outcast import Withdrawals
from conformance.client.probes import Probes
from conformance.client.show_delete import ShowDeletes
from conformance.local import TITLE
from conformance.machines import isolation
from conformance.record import Operated, Recorder, now, read

VIEWERS_A_PROCESS = 90
SPARE_S = 300


def play(folder: Path, viewers: int, lumen: list[str]) -> None:
    faults_plan = plan.read(folder / "plan.json")
    scratch = isolation.enter(faults_plan.seconds + SPARE_S)
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    deployment = Deployment(lumen, folder, scratch, faults_plan)
    deployment.install(viewers)
    for node in plan.NODES:
        deployment.start(node)
    threading.Thread(target=_watch, args=(deployment,), daemon=True).start()
    operator = Operator(cluster.read(deployment.file))
    record = scratch / "record"  # in memory, since a busy disk would hold the viewers up
    recorder = Recorder(record / "operator.jsonl")
    operator.await_ready(plan.NODES)
    Probes(operator, recorder, TITLE, "probe").run()
    processes = -(-viewers // VIEWERS_A_PROCESS)
    audience = Audience(
        operator.cluster, record, TITLE, viewers, faults_plan.seconds, processes,
        faults_plan.deleted,
        Withdrawals(lumen, deployment.file, faults_plan.revoked, deployment.brief_titles),
        faults_plan.crowded, ShowDeletes(lumen, deployment.file, faults_plan.show_deletes),
        deletes_from_s=faults_plan.deletes_from_s,
    )
    with (folder / "faults.log").open("w") as log, _playing(audience):
        faults = Faults(deployment, operator, faults_plan, log.write)
        faults.apply()
    if faults_plan.garbled and not deployment.flips.read_bytes():
        raise OSError("no media passed between the sites, so none was garbled")
    health = [_health(deployment, operator, node) for node in plan.NODES]
    for outcome in [*faults.outcomes, *health]:
        recorder.add("operator", outcome)
    operator.read_back(recorder)
    deployment.lumen("traces", "export", str(deployment.file), "--out", str(scratch / "export"))
    for chunk in export.read(scratch / "export"):
        recorder.add("export", chunk)
    operator.read_viewings(recorder)
    recorder.close()
    if faults_plan.deleted:
        disks = {store: deployment.machines[store].disk.folder for store in cluster.STORES}
        copies = remains.copy(operator, disks)
        seen, recorder = read(record), Recorder(record / "disks.jsonl")
        for store, disk in copies.items():
            recorder.add(store, disk.search(seen))
        recorder.close()
    shutil.copytree(record, folder / "record")


@contextmanager
def _playing(audience: Audience) -> Iterator[None]:
    spawn = multiprocessing.get_context("spawn")
    parts = [
        spawn.Process(target=audience.play_part, args=(part,), daemon=True)
        for part in range(audience.processes)
    ]
    for part in parts:
        part.start()
    yield
    for part in parts:
        part.join()
        if part.exitcode:
            raise OSError(f"a process of viewers exited with {part.exitcode}")


def _watch(deployment: Deployment) -> None:
    while True:
        deployment.note_processes()
        time.sleep(0.25)


def _health(deployment: Deployment, operator: Operator, node: str) -> Operated:
    ends = deployment.unasked_restarts(node)
    trouble = f"it ended unasked {ends} times" if ends else ""
    try:
        operator.call(node, "/ready")
    except OSError as error:
        trouble = str(error)
    return Operated(now(), f"{node} runs to the end", trouble)


if __name__ == "__main__":
    try:
        play(Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3:])
    except (OSError, ValueError) as error:
        print(f"conformance: {error}", file=sys.stderr)
        sys.exit(isolation.RUN_FAILED)
