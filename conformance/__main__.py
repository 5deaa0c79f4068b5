"""Checks a Lumen Dome cluster from outside.

Exits with 0 if every promise held, 1 if one did not, 2 for bad input, and 3 if the run failed.
"""

import argparse
import itertools
import shlex
import sys
from pathlib import Path

from conformance import cluster, local, record
from conformance.campaign import series
from conformance.client.audience import Audience
from conformance.client.backups import Backups
from conformance.client.operator import Operator
from conformance.client.outcast import Withdrawals
from conformance.client.probes import Probes
from conformance.client.show_delete import ShowDeletes
from conformance.judge import case, report, service

LUMEN = Path(__file__).parent.parent / "lumen"
FEWEST_VIEWERS = 51  # each site then gets every habit


def _title_and_second(text: str) -> tuple[str, float]:
    title, second = text.rsplit("=", 1)
    return title, float(second)


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser("python3 -m conformance", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)

    def on_cluster(name: str, does: str) -> argparse.ArgumentParser:
        command = commands.add_parser(name, help=does)
        command.add_argument("cluster", type=Path, help="the cluster file, in JSON")
        command.add_argument("record", type=Path, help="the record's folder")
        return command

    whole = commands.add_parser("local", help="starts a cluster on loopback, and does all the rest")
    whole.add_argument("--video", type=Path, help="plays this film, not a synthetic show")
    whole.add_argument("folder", type=Path, help="a new folder for the cluster and the record")
    whole.add_argument("lumen", nargs=argparse.REMAINDER, help="the command; default ./lumen")
    campaign = commands.add_parser("campaign", help="plays and judges fault plans; needs root")
    campaign.add_argument("folder", type=Path, help="a new folder for the records")
    campaign.add_argument(
        "plans", nargs="*", metavar="PLAN",
        help=f"a name, random-SEED or a file; default: {' '.join(series.ALL)}",
    )
    campaign.add_argument("--viewers", type=int, default=540, help="takes a core for each 60")
    campaign.add_argument("--lumen", type=Path, default=LUMEN, help="the product's launcher")
    campaign.add_argument(
        "--under", type=shlex.split, default=[], metavar="COMMAND",
        help="runs each plan, but not the judges, under a command such as 'taskset -c 0-13'",
    )
    layout = commands.add_parser("layout", help="prints a cluster file for separate machines")
    layout.add_argument("places", nargs="+", metavar="NODE=HOST", help="unknown names are sites")
    layout.add_argument("--link-mbps", type=float, default=1000)
    layout.add_argument("--byte-scale", type=float, default=0.1)
    layout.add_argument("--first-port", type=int, default=7100)
    play = on_cluster("play", "plays an audience")
    play.add_argument("--viewers", type=int, default=100)
    play.add_argument("--seconds", type=float, default=60)
    play.add_argument("--processes", type=int, default=1, help="one for each 100 viewers")
    play.add_argument("--deleted", type=int, default=0, help="more viewers, whose traces go")
    play.add_argument("--revoked", type=int, default=0, help="more viewers, who are revoked")
    play.add_argument(
        "--unpublish", nargs="+", default=[], metavar="TITLE", help="more shows, each with a viewer"
    )
    play.add_argument(
        "--delete-traces", nargs="+", default=[], metavar="TITLE=SECOND", type=_title_and_second,
        help="more shows, which a fifth of the viewers watch, and when all their traces go",
    )
    play.add_argument("--crowded", action="store_true", help="fills the first site, to be steered")
    play.add_argument(
        "--scattered", type=float, default=0, metavar="SECOND",
        help="half join at any time, and all start anywhere up to this second of the show",
    )
    play.add_argument(
        "--backup", type=float, metavar="SECOND", help="backs up then, and restores again and again"
    )
    restore = on_cluster("restore", "restores that backup to emptied stores, after read-back")
    for command in play, restore:
        command.add_argument("--lumen", type=Path, default=LUMEN, help="the product's launcher")
    probe = on_cluster("probe", "tries bad tickets, credentials and messages on a healthy cluster")
    for command in play, probe:
        command.add_argument("--show", default=local.TITLE, help="its title or id")
    on_cluster("read-back", "reads every trace store and site, when the faults are over")
    judge = on_cluster("judge", "judges the record")
    judge.add_argument("--shows", type=Path, required=True, help="the origin's files")
    judge.add_argument("--timeline", action="store_true", help="also prints each second")
    judge.add_argument(
        "--base-only", action="store_true", help="allows gaps in sharp tiles, as with no origin"
    )
    return parser


def _layout(options: argparse.Namespace) -> str:
    hosts = {node: host for node, _, host in (place.partition("=") for place in options.places)}
    backend = cluster.ORIGINS + cluster.REGISTRARS + cluster.STORES
    sites = [node for node in hosts if node not in backend]
    if missing := [node for node in backend + sites if not hosts.get(node)]:
        raise ValueError("no host for " + ", ".join(missing))
    ports = itertools.count(options.first_port)
    return cluster.describe(
        sites, lambda node: f"{hosts[node]}:{next(ports)}", options.link_mbps, options.byte_scale
    )


def _judge(cluster_file: Path, folder: Path, shows: Path, timeline: bool, sharp: bool) -> int:
    evidence = case.read(cluster_file, folder, shows)
    if timeline:
        report.print_timeline(evidence)
    judges = report.JUDGES + report.further_judges(evidence)
    if sharp:
        judges.append(service.sharpness)
    return 0 if report.print_verdicts(evidence, judges) else 1


def _backups(options: argparse.Namespace, at_s: float = 0) -> Backups:
    return Backups([str(options.lumen)], options.cluster, options.record.resolve(), at_s)


def _run(options: argparse.Namespace) -> int:
    if options.command == "local":
        folder = options.folder
        local.run(options.lumen or [str(LUMEN)], folder, options.video)
        return _judge(folder / "cluster.yaml", folder / "record", folder / "shows", False, False)
    if options.command == "campaign":
        if options.viewers < FEWEST_VIEWERS:
            raise ValueError(f"a campaign needs at least {FEWEST_VIEWERS} viewers")
        plans, lumen = series.choose(options.plans), [str(options.lumen.resolve(strict=True))]
        return series.run(options.folder, plans, options.viewers, lumen, options.under)
    if options.command == "judge":
        sharp = not options.base_only
        return _judge(options.cluster, options.record, options.shows, options.timeline, sharp)
    if options.command == "layout":
        print(_layout(options), end="")
    elif options.command == "restore":
        _backups(options).restore_to_empty_disks(Operator(cluster.read(options.cluster)))
    elif options.command == "play":
        Audience(
            cluster.read(options.cluster), options.record.resolve(), options.show,
            options.viewers, options.seconds, options.processes, options.deleted,
            Withdrawals([str(options.lumen)], options.cluster, options.revoked, options.unpublish),
            options.crowded,
            ShowDeletes([str(options.lumen)], options.cluster, dict(options.delete_traces)),
            None if options.backup is None else _backups(options, options.backup),
            options.scattered,
        ).play()
    else:
        operator = Operator(cluster.read(options.cluster))
        recorder = record.Recorder(options.record / f"{options.command}.jsonl")
        if options.command == "probe":
            operator.await_ready(list(operator.cluster.addresses))
            Probes(operator, recorder, options.show, f"{options.record.resolve().name}-probe").run()
        else:
            operator.read_back(recorder)
            operator.read_viewings(recorder)
        recorder.close()
    return 0


if __name__ == "__main__":
    try:
        sys.exit(_run(_parser().parse_args()))
    except (ValueError, OSError) as error:
        print(f"conformance: {error}", file=sys.stderr)
        sys.exit(2 if isinstance(error, (ValueError, FileNotFoundError, FileExistsError)) else 3)
