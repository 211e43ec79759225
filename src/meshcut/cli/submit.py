"""The `meshcut submit` command, which checks that a job can run and then queues it with Slurm."""

import dataclasses
import json
import shutil
import subprocess
import sys
from pathlib import Path
from typing import Annotated, Any

import typer

from meshcut import rpc
from meshcut.api.plan_options import engine_of
from meshcut.checkpoint import default_etcd_name
from meshcut.cli import options as flags
from meshcut.deploy.slurm import commands as slurm
from meshcut.deploy.slurm.allocation import SubmittedRun
from meshcut.deploy.slurm.holders import Holders, describe_wait
from meshcut.deploy.slurm.watcher import Watcher
from meshcut.errors import BadInput, DoesNotFit, MeshcutError, no_refusals
from meshcut.hardware import find_target
from meshcut.permissions import is_open_to_strangers, make_own_directory, no_follow
from meshcut.sharding import Mesh

CONTEXT_SETTINGS = {"ignore_unknown_options": True}

CPUS_PER_GPU = 4
"""The cores for a GPU's worker, which compiles its program and saves its snapshots."""

_SET_BY_SLURM = "Slurm decides where the job runs. Leave it out."
_REFUSED = {
    **dict.fromkeys(("--listen", "--coordinators", "--workers", "--machine", "--host"), _SET_BY_SLURM),
    "--drain-wait": "No node joins an allocation, so there is none to wait for. Leave it out.",
    "--from-step": "A requeued job would go back again. Go back first: meshcut train ... --from-step N --steps N",
}


def submit(
    arguments: Annotated[list[str], typer.Argument(metavar="JOB ...", help="Everything that `meshcut train` takes.")],
    run_dir: Annotated[Path, typer.Option(metavar="DIR", help="For commits, events, the script and its output.")],
    workers_per_machine: Annotated[int, typer.Option(min=1)] = 8,
    spares: Annotated[int | None, typer.Option(min=0, help="Idle machines. By default one for every 32.")] = None,
    cpus_per_worker: Annotated[int | None, typer.Option(min=1, help="By default 1, or 4 for a GPU.")] = None,
    warning: Annotated[int, typer.Option(min=1, metavar="SECONDS", help="Commit this long before a time limit.")] = 120,
    sbatch: Annotated[
        list[str] | None, typer.Option(metavar="OPTION", help="One more line, such as --sbatch=--partition=cpu.")
    ] = None,
    secret_file: Annotated[Path | None, typer.Option(help="Made if it is missing. By default DIR/secret.")] = None,
    failure_domain: Annotated[
        str | None, typer.Option(metavar="WORD", help="With --etcd. Each node's shell expands it: '$(cat /etc/rack)'.")
    ] = None,
    engine: flags.EngineOption = None,
    target: Annotated[str, typer.Option(metavar="NAME|FILE", help="The hardware, as for `meshcut train`.")] = "cpu",
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Print the batch script, and submit nothing.")] = False,
    as_json: flags.JsonOption = False,
) -> None:
    """Check that a job fits, and queue it with Slurm. It resumes by itself after preemption or a time limit."""
    given = {argument.partition("=")[0] for argument in arguments}
    if refused := sorted(given & _REFUSED.keys()):
        raise BadInput(f"`meshcut submit` does not take {refused[0]}. {_REFUSED[refused[0]]}")
    if "--etcd" in given and secret_file is None:
        raise BadInput("With --etcd, machines do not share DIR. Name a --secret-file that all of them can read.")
    names_output = any(option.startswith(("--output", "-o")) for option in sbatch or ())
    if "--etcd" in given and not names_output and is_open_to_strangers(Path.cwd()):
        raise BadInput(
            f"With --etcd, Slurm writes its output in {Path.cwd()}, where another user could put a link to any file of "
            "yours. Submit from a directory of your own, or name a file in one with --sbatch=--output=FILE."
        )
    run_dir = run_dir.absolute()
    if not dry_run:
        _refuse_if_queued(run_dir)
    arguments = [*arguments, "--workers-per-machine", str(workers_per_machine)]
    if target != "cpu":
        arguments += ["--target", target]
    engine = engine_of({"engine": engine, "target": target})
    uses_gpus = find_target(target).platform == "cuda" and "--stand-in" not in given
    if "--etcd" in given and "--etcd-name" not in given:  # DIR has one path on all nodes, so that can name the run.
        arguments += ["--etcd-name", default_etcd_name(run_dir)]
    access = ["--secret-file", str(secret_file)] if "--etcd" in given else []  # The dry run reads the log.
    plan = _plan([*arguments, *access, "--run-dir", str(run_dir), "--engine", engine])
    workers = Mesh.of(plan["mesh"]).size
    secret_file = (secret_file or run_dir / "secret").absolute()
    run = SubmittedRun.of(arguments, run_dir, secret_file)
    request = slurm.Request(
        run_dir=run_dir,
        train_arguments=arguments,
        engine=engine,
        workers=workers,
        workers_per_machine=min(workers_per_machine, workers),
        process_bytes=plan["process_bytes"],
        secret_file=secret_file,
        spares=spares,
        cpus_per_worker=cpus_per_worker or (CPUS_PER_GPU if uses_gpus else 1),
        uses_gpus=uses_gpus,
        warning_s=warning,
        has_shared_directory="--etcd" not in given,
        copies=run.copies(),
        failure_domain=failure_domain,
        sbatch_options=sbatch or (),
    )
    _check_size(request)
    if run.etcd and shutil.which("sinfo"):
        request = _with_holders(request, run, dry_run)
    script = slurm.batch_script(request)
    if dry_run:
        print(script, end="")
        return
    _refuse_if_queued(run_dir)  # Planning may have taken minutes.
    if other := run.job_elsewhere():
        raise BadInput(f"This run's log is in use by Slurm job {other}. Cancel it, or choose another --etcd-name.")
    if request.secret_file.exists():
        rpc.Secret.read(request.secret_file)
    try:
        make_own_directory(run_dir)
    except OSError as error:
        raise BadInput(f"Cannot create {run_dir}: {error.strerror}. Choose another --run-dir.") from None
    with no_refusals():
        job = slurm.submit(_write_files(request, script))
    Watcher(run, job, request.nodes, follows_shards=bool(run.etcd) and not request.named_nodes).start()
    text = f"Submitted Slurm job {job}. Follow it with: meshcut status {run_dir}"
    print(json.dumps(plan | {"job": job}) if as_json else text)


def _refuse_if_queued(run_dir: Path) -> None:
    if queued := slurm.queued_jobs(run_dir):
        raise BadInput(f"{run_dir} is in use by Slurm job {queued[0]}. Cancel it, or choose another --run-dir.")


def _check_size(request: slurm.Request) -> None:
    """Refuses a job that would hold its nodes and never run a step."""
    if request.copies > 1 and request.failure_domain is not None and not set("$`") & set(request.failure_domain):
        raise BadInput(
            f"--failure-domain {request.failure_domain} would put every node in one domain, and the copies need "
            f"{request.copies}. Give a word that each node's shell expands, in single quotes: '$(cat /etc/rack)'."
        )
    if request.copies > request.workers:
        raise BadInput(
            f"Only machines with workers keep shards, and the mesh has {request.workers}, too few for "
            f"{request.copies} copies. Give --copies {request.workers}."
        )
    if request.nodes < request.machines:
        raise BadInput(f"The job needs {request.machines} nodes, and --nodes is {request.nodes}. Leave that out.")


def _with_holders(request: slurm.Request, run: SubmittedRun, dry_run: bool) -> slurm.Request:
    """Adds the nodes whose disks hold the latest commit, or refuses a job that could never have its copies."""
    try:
        cluster = slurm.cluster_nodes()
    except MeshcutError as error:
        if not dry_run:
            raise
        print(f"{error}\nSo this script does not name any nodes that hold the run's shards.", file=sys.stderr)
        return request
    if len(cluster) < request.machines:
        raise BadInput(
            f"The job needs {request.machines} nodes, to run its mesh with {request.copies} copies of each shard, and "
            f"the cluster has {len(cluster)}. Lower --copies, or raise --workers-per-machine."
        )
    if request.named_nodes:
        return request
    holders = Holders(run.open_log(), cluster).choose(request.nodes)
    if holders:
        print(describe_wait(holders, cluster), file=sys.stderr)
    return dataclasses.replace(request, holders=holders)


def _plan(train_arguments: list[str]) -> dict[str, Any]:
    """Returns the plan's figures from `train --dry-run`, which refuses here whatever the nodes would refuse later."""
    command = [*slurm.MESHCUT, "train", *train_arguments, "--dry-run", "--json"]
    answer = subprocess.run(command, stdout=subprocess.PIPE, text=True)
    if answer.returncode == DoesNotFit.exit_code:
        raise DoesNotFit("Nothing was submitted.")
    if answer.returncode:
        raise typer.Exit(answer.returncode)
    return json.loads(answer.stdout.splitlines()[-1])


def _write_files(request: slurm.Request, text: str) -> Path:
    """Writes the secret and the batch script, and returns the script's path."""
    script = request.run_dir / slurm.SCRIPT_NAME
    try:
        rpc.Secret.read_or_create(request.secret_file)
        with open(script, "w", opener=no_follow) as file:
            file.write(text)
    except OSError as error:
        raise BadInput(f"Cannot write {script}: {error.strerror}. Choose another --run-dir.") from None
    return script
