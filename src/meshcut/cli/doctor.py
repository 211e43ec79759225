"""`meshcut doctor`."""

import json
import socket
import sys
import tempfile
from collections.abc import Iterable
from typing import Annotated

import typer

from meshcut import runtime, storage
from meshcut.api.plan_options import PlanOptions, engine_of, option_fields
from meshcut.cli import agent as flags
from meshcut.cli import etcd as disks
from meshcut.cli.options import EngineOption, JsonOption
from meshcut.doctor.findings import Finding
from meshcut.errors import BadInput
from meshcut.hardware import find_target
from meshcut.rpc import Address
from meshcut.runtime.os.addresses import parse_ports

MEMORY = "2GB"
"""The cap on each device. It is small, so that the doctor can run on GPUs that are partly in use."""


def doctor(
    target: Annotated[str, typer.Option(metavar="NAME|FILE", help="The hardware, as for `meshcut train`.")] = "cpu",
    workers_per_machine: Annotated[int | None, typer.Option(min=1, help="By default 4, or one for each GPU.")] = None,
    machines: Annotated[int, typer.Option(min=1, help="On all but this one, start `meshcut agent`.")] = 1,
    engine: EngineOption = None,
    stand_in: Annotated[bool, typer.Option("--stand-in", help="Let CPUs stand in for the accelerators.")] = False,
    as_json: JsonOption = False,
    run_dir: Annotated[
        str | None, typer.Option(metavar="DIR", help="A new one, as for `meshcut train`.", rich_help_panel=flags.PANEL)
    ] = None,
    listen: Annotated[
        str, typer.Option(metavar="HOST:PORT", help="Where agents reach this command.", rich_help_panel=flags.PANEL)
    ] = "127.0.0.1:0",
    secret_file: flags.SecretFile = None,
    machine: flags.MachineName = "",
    host: flags.Host = None,
    ports: flags.Ports = None,
    failure_domain: flags.FailureDomain = None,
    etcd: disks.EtcdEndpoints = "",
    etcd_name: disks.EtcdName = "",
    etcd_tls: disks.EtcdTls = None,
) -> None:
    """Check in about a minute that a machine or a cluster can train: versions, devices, links and recovery."""
    from meshcut.doctor import job
    from meshcut.doctor.machine import default_workers, examine, examine_bucket
    from meshcut.doctor.trial import Trial

    if machines > 1 and not (secret_file and run_dir):
        raise BadInput(
            f"--machines is {machines}, but no agent could join. Give --listen, --secret-file and --run-dir."
        )
    findings = _printed([examine_bucket(url)] if run_dir and (url := storage.bucket_url(run_dir)) else [])
    if run_dir and not _has_failed(findings) and runtime.read_events(run_dir):
        raise BadInput(f"{run_dir} holds an earlier run. Give --run-dir a new directory.")
    hardware, engine = find_target(target), engine_of({"engine": engine, "target": target})
    uses_gpus = hardware.platform == "cuda" and not stand_in
    findings += _printed(examine(hardware, engine, uses_gpus))
    if not _has_failed(findings):
        workers = workers_per_machine or default_workers(uses_gpus)
        options = option_fields(PlanOptions(target=target, workers_per_machine=workers, memory=MEMORY))
        with tempfile.TemporaryDirectory(prefix="meshcut-doctor-") as scratch:
            rehearsal = run_dir is None or storage.is_rehearsal()  # Nothing in the scratch directory is meant to last.
            run_dir = run_dir or scratch
            request = runtime.Training(
                job.__file__,
                {job.BETWEEN: machines, job.INSIDE: workers},
                job.LAST_STEP,
                run_dir,
                engine=engine,
                stand_in=stand_in,
                compiler_options=options,
                commit_every=job.COMMIT_STEP,
            )
            cluster = runtime.Cluster(
                listen=Address.parse(listen),
                secret_file=secret_file,
                workers=workers,
                machine=machine or socket.gethostname(),
                host=host,
                ports=parse_ports(ports),
                failure_domain=failure_domain,
                etcd=disks.etcd_settings(run_dir, etcd, etcd_name, etcd_tls, secret_file),
                rehearsal=rehearsal,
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
