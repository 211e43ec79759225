"""python -m checker: see docs/internals/checker.md."""

import argparse
import os
import shlex
import sys
from pathlib import Path

from checker import report
from checker.judge import Verdict, judge
from checker.record import Log, Record
from checker.system import System


def _campaign(args: argparse.Namespace) -> int:
    from checker.campaign import default_lanes, run_campaign
    from checker.schedule import draw_for_a_bucket, draw_scenarios

    draw = draw_for_a_bucket if args.bucket else draw_scenarios
    scenarios = draw(args.rounds, args.seed, args.only, args.layouts, args.engine)
    verdict = run_campaign(_system(args), scenarios, args.out.resolve(), args.lanes or default_lanes())
    print(report.summary(verdict))
    return int(bool(verdict.violations))


def _soak(args: argparse.Namespace) -> int:
    from checker.soak import soak

    cores = sorted(os.sched_getaffinity(0))[-args.cores :]
    return _conclude(judge(Record.read(soak(_system(args), args.out.resolve(), args.minutes * 60, cores))))


def _record(args: argparse.Namespace) -> int:
    from checker.remote import record_machine

    return record_machine(args.command, args.out, args.export_every)


def _export(args: argparse.Namespace) -> int:
    from checker.oracle import export_step

    log = Log(args.out / "exports.jsonl")
    for step in args.steps:
        export_step(_system(args), args.run_dir, step, log, args.out).unlink()
    return 0


def _compare(args: argparse.Namespace) -> int:
    from checker.reference import compare

    settings = dict(setting.split("=", 1) for setting in args.set)
    compare(args.job, args.mesh, settings, args.exports, Log(args.out / "comparisons.jsonl"), args.seed)
    return 0


def _judge(args: argparse.Namespace) -> int:
    return _conclude(judge(Record.read(args.record), args.undisturbed and Record.read(args.undisturbed)))


def _conclude(verdict: Verdict) -> int:
    print(report.violations(verdict), report.summary(verdict), sep="\n")
    return int(bool(verdict.violations))


def _system(args: argparse.Namespace) -> System:
    command = tuple(shlex.split(args.meshcut)) if args.meshcut else System.command
    source = args.source and str(args.source.resolve())
    return System(command, source, str(args.out.resolve() / "cache"), args.engine, args.stand_in, args.audit)


def _parser() -> argparse.ArgumentParser:
    tested = argparse.ArgumentParser(add_help=False)
    tested.add_argument("--out", type=Path, required=True, help="the directory for the records")
    tested.add_argument("--meshcut", help="the command under test; by default the one beside this Python")
    tested.add_argument("--source", type=Path, help="a directory with a built meshcut package, to test instead")
    tested.add_argument("--engine", default="native")
    tested.add_argument("--audit", type=float, metavar="FRACTION", help="the share of the steps that every run repeats")
    tested.add_argument(
        "--stand-in", metavar="TARGET", help="run this accelerator's workers on CPUs; with --engine jax"
    )
    parser = argparse.ArgumentParser(prog="python -m checker")
    commands = parser.add_subparsers(required=True)

    def command(name, run, description, *parents):
        subparser = commands.add_parser(name, help=description, description=description, parents=parents)
        subparser.set_defaults(run=run)
        return subparser.add_argument

    add = command("campaign", _campaign, "Inject faults into runs on this machine, and judge them. Needs root.", tested)
    add("--rounds", type=int, default=1, help="faults of each kind")
    add("--seed", type=int, default=0)
    add("--lanes", type=int, help="runs side by side; by default 3 for every 4 cores, up to 14")
    add("--only", type=lambda text: text.split(","), help="kinds of fault, or `combined`")
    add("--layouts", type=lambda text: text.split(","), help="some of those in schedule.py")
    add("--bucket", action="store_true", help="keep every run in a bucket, on a MinIO of its own")
    add = command("soak", _soak, "Train without faults on twice as many busy workers as cores.", tested)
    add("--minutes", type=float, default=60)
    add("--cores", type=int, default=2)
    add = command("record", _record, "Run `meshcut train` or `meshcut agent` on a real machine, and record it.")
    add("--out", type=Path, required=True)
    add("--export-every", type=float, metavar="SECONDS")
    add("command", nargs="+", help="after --")
    add = command("export", _export, "Add to an undisturbed run's record what its kept steps hold.", tested)
    add("--run-dir", type=Path, required=True)
    add("steps", type=int, nargs="+")
    add = command("compare", _compare, "Add to a record how far some exports are from a run on one device.")
    add("job", type=Path)
    add("exports", type=Path, nargs="+")
    add("--mesh", required=True)
    add("--set", action="append", default=[])
    add("--seed", type=int, default=0)
    add("--out", type=Path, required=True)
    add = command("judge", _judge, "Hold a record against the promises.")
    add("record", type=Path)
    add("--undisturbed", type=Path, help="the record of the same plan and seed without faults")
    return parser


if __name__ == "__main__":
    arguments = _parser().parse_args()
    sys.exit(arguments.run(arguments))
