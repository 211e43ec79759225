"""`meshcut doctor`."""

import json
import sys
from collections.abc import Iterable
from typing import Annotated

import typer

from meshcut import runtime
from meshcut.api.plan_options import PlanOptions, engine_of, option_fields
from meshcut.cli import agent as flags
from meshcut.cli.flag_groups import with_flag_group
from meshcut.cli.options import EngineOption, JsonOption
from meshcut.cli.trial_flags import NEW_RUN_DIR, TrialFlags
from meshcut.diagnose.doctor.findings import Finding
from meshcut.errors import BadInput
from meshcut.hardware.catalogue import find_target
from meshcut.storage.kinds import bucket_url

MEMORY = "2GB"
"""The cap on each device. It is small, so that the doctor can run on GPUs that are partly in use."""


@with_flag_group(TrialFlags)
def doctor(
    where: TrialFlags,
    target: Annotated[str, typer.Option(metavar="NAME|FILE", help="The hardware, as for `meshcut train`.")] = "cpu",
    workers_per_machine: Annotated[int | None, typer.Option(min=1, help="By default 4, or one for each GPU.")] = None,
    machines: Annotated[int, typer.Option(min=1, help="On all but this one, start `meshcut agent`.")] = 1,
    engine: EngineOption = None,
    stand_in: Annotated[bool, typer.Option("--stand-in", help="Let CPUs stand in for the accelerators.")] = False,
    as_json: JsonOption = False,
    run_dir: Annotated[str | None, flags.flag(NEW_RUN_DIR, metavar="DIR")] = None,
) -> None:
    """Check in about a minute that a machine or a cluster can train: versions, devices, links and recovery."""
    from meshcut.diagnose.doctor import job
    from meshcut.diagnose.doctor.machine import default_workers, examine, examine_bucket
    from meshcut.diagnose.doctor.trial import Trial

    where.check(machines, run_dir)
    findings = _printed([examine_bucket(url)] if run_dir and (url := bucket_url(run_dir)) else [])
    if run_dir and not _has_failed(findings) and runtime.read_events(run_dir):
        raise BadInput(f"{run_dir} holds an earlier run. Give --run-dir a new directory.")
    hardware, engine = find_target(target), engine_of({"engine": engine, "target": target})
    uses_gpus = hardware.platform == "cuda" and not stand_in
    findings += _printed(examine(hardware, engine, uses_gpus))
    if not _has_failed(findings):
        workers = workers_per_machine or default_workers(uses_gpus)
        options = option_fields(PlanOptions(target=target, workers_per_machine=workers, memory=MEMORY))
        with where.place("doctor", run_dir, workers) as (directory, cluster):
            request = runtime.Training(
                job.__file__,
                {job.BETWEEN: machines, job.INSIDE: workers},
                job.LAST_STEP,
                directory,
                engine=engine,
                stand_in=stand_in,
                compiler_options=options,
                commit_every=job.COMMIT_STEP,
            )
            trial = Trial(request, options["target"], cluster, lambda text: print(text, file=sys.stderr))
            findings += _printed(trial.run())
    if as_json:
        print(json.dumps({"ok": not _has_failed(findings), "findings": [each._asdict() for each in findings]}))
    if _has_failed(findings):
        raise typer.Exit(1)


def _printed(findings: Iterable[Finding]) -> list[Finding]:
    """Prints each finding as soon as it is made, and returns them all."""
    printed = []
    for finding in findings:
        print(finding, flush=True)
        printed.append(finding)
    return printed


def _has_failed(findings: Iterable[Finding]) -> bool:
    return any(finding.verdict == "failed" for finding in findings)
