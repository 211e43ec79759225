"""Queues a planned run with Slurm, after the checks that only Slurm needs."""

import contextlib
import dataclasses
import shutil
import sys
from collections.abc import Sequence
from pathlib import Path

from meshcut import commits, rpc
from meshcut.deploy.mandate import begin_run
from meshcut.deploy.roles import Submission, make_run_directory
from meshcut.deploy.slurm import commands as slurm
from meshcut.deploy.slurm.allocation import SubmittedRun
from meshcut.deploy.slurm.holders import Holders, describe_wait
from meshcut.deploy.slurm.submitted import Submitted
from meshcut.deploy.slurm.watcher import Watcher
from meshcut.errors import BadInput, MeshcutError, no_refusals
from meshcut.storage.permissions import is_open_to_strangers, no_follow


def check_for_local_disks(secret_file: Path | None, sbatch_options: Sequence[str]) -> None:
    """Refuses what cannot work, or is not safe, when the nodes do not share the run directory."""
    if secret_file is None:
        raise BadInput("With --etcd, machines do not share DIR. Name a --secret-file that all of them can read.")
    names_output = any(option.startswith(("--output", "-o")) for option in sbatch_options)
    if not names_output and is_open_to_strangers(Path.cwd()):
        raise BadInput(
            f"With --etcd, Slurm writes its output in {Path.cwd()}, where another user could put a link to any file of "
            "yours. Submit from a directory of your own, or name a file in one with --sbatch=--output=FILE."
        )


def refuse_if_queued(run_dir: str | Path) -> None:
    """Raises BadInput if Slurm has a job of this run."""
    if queued := slurm.queued_jobs(run_dir):
        raise BadInput(f"{run_dir} is in use by Slurm job {queued[0]}. Cancel it, or choose another --run-dir.")


def request_for(
    planned: Submission, secret_file: Path | None, sbatch_options: Sequence[str], dry_run: bool
) -> slurm.Request:
    """Returns what goes into the batch script, or refuses a job that could never train."""
    secret_file = (secret_file or slurm.folder_of(planned.run_dir) / "secret").absolute()
    run = SubmittedRun.of(planned.train_arguments, planned.run_dir, secret_file)
    request = slurm.Request(
        **vars(dataclasses.replace(planned, copies=run.copies())),
        secret_file=secret_file,
        has_shared_directory=run.etcd is None,
        sbatch_options=sbatch_options,
    )
    _check_size(request)
    return _with_holders(request, run, dry_run) if run.etcd and shutil.which("sinfo") else request


def queue(request: slurm.Request) -> str:
    """Writes the run's files, queues its script, starts its watcher, and returns the job's number."""
    run = SubmittedRun.of(request.train_arguments, request.run_dir, request.secret_file)
    slurm.batch_script(request)  # It may refuse.
    refuse_if_queued(request.run_dir)  # Planning may have taken minutes.
    if other := run.job_elsewhere():
        raise BadInput(f"This run's log is in use by Slurm job {other}. Cancel it, or choose another --etcd-name.")
    if request.secret_file.exists():
        rpc.Secret.read(request.secret_file)
    make_run_directory(slurm.folder_of(request.run_dir))
    with no_refusals():
        rpc.Secret.read_or_create(request.secret_file)
        storage = commits.storage_of(run.run_dir, run.etcd)
        request = dataclasses.replace(request, run_id=begin_run(storage))
        script, job = _write_files(request, storage), slurm.new_mark()
        Submitted(request.run_id, request.code, job).write(storage, request.secret_file)
        job = slurm.submit(script, job)
        with contextlib.suppress(commits.LogUnavailable):  # The job is queued, and needs no number.
            Submitted(request.run_id, request.code, job).write(storage, request.secret_file)
            run.reserve_for(job)
    follows_shards, is_array = bool(run.etcd) and not request.named_nodes, bool(request.option("--array", "-a"))
    Watcher(run, job, request.nodes, follows_shards, str(script), is_array).start()
    return job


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


def _write_files(request: slurm.Request, storage: commits.Storage) -> Path:
    """Writes the note of any etcd and the batch script, and returns the script's path."""
    script = slurm.folder_of(request.run_dir) / slurm.SCRIPT_NAME
    try:
        storage.remember(request.run_id)
        with open(script, "w", opener=no_follow) as file:
            file.write(slurm.batch_script(request))
    except OSError as error:
        raise BadInput(f"Cannot write {script}: {error.strerror}. Choose another --run-dir.") from None
    return script
