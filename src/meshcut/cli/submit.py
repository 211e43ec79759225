"""The `meshcut submit` command, which checks that a job can run, and starts it under Slurm, SSH or Kubernetes."""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Annotated, Any

import msgspec
import typer

from meshcut.api.plan_options import engine_of
from meshcut.cli import options
from meshcut.cli.flag_groups import with_flag_group
from meshcut.commits import default_etcd_name, remembered_etcd, storage_of
from meshcut.deploy.mandate import Mandate, Planned, create_run
from meshcut.deploy.roles import HAND_OVER, MESHCUT, Submission, etcd_named_by, flag_value, say, storage_choices
from meshcut.deploy.slurm import queueing
from meshcut.deploy.slurm.commands import batch_script
from meshcut.deploy.ssh import launch
from meshcut.deploy.ssh.hosts import parse_hosts
from meshcut.deploy.variables import forwarded, is_local_path, public
from meshcut.errors import BadInput, DoesNotFit
from meshcut.hardware.catalogue import find_target
from meshcut.project.packing import pack
from meshcut.project.submitted import SubmittedCode
from meshcut.rpc import Secret
from meshcut.runtime.launch.result import TrainResult, describe_result
from meshcut.runtime.protocol.policy import Policy
from meshcut.sharding import Mesh
from meshcut.storage.kinds import BUCKET_CLIENT_BYTES, bucket_url, locate, refuse_if_on_hosts
from meshcut.system.processes import MemoryFile

CONTEXT_SETTINGS = {"ignore_unknown_options": True}

CPUS_PER_GPU = 4
"""The cores for a GPU's worker, which compiles its program and saves its snapshots."""

_SLURM, _SSH, _KUBERNETES = "Slurm", "SSH", "Kubernetes"
_SET_BY_LAUNCHER = "{launcher} decides where the job runs. Leave it out."
_REFUSED = {
    **dict.fromkeys(("--listen", "--coordinators", "--workers", "--machine", "--host"), _SET_BY_LAUNCHER),
    "--drain-wait": "No new machine joins a submitted job, so there is none to wait for. Leave it out.",
    "--on-sigterm": "It sets that as {launcher} needs it. Leave it out.",
}
_ONLY_FOR = {
    "sbatch": [_SLURM],
    "cpus_per_worker": [_SLURM, _KUBERNETES],
    **{name: [_SSH] for name in ("hosts", "ssh", "python")},
    **{name: [_SSH, _KUBERNETES] for name in ("env", "own_credentials")},
    **{name: [_KUBERNETES] for name in ("image", "namespace", "volume", "patch")},
}


def _option(panel: str, help: str, *names: str, **more: Any) -> Any:
    return typer.Option(*names, help=help, rich_help_panel=panel, **more)


@dataclass
class SubmitFlags:
    """The flags of `meshcut submit`."""

    arguments: Annotated[list[str], typer.Argument(metavar="JOB ...", help="Everything that `meshcut train` takes.")]
    run_dir: Annotated[str, typer.Option(metavar="DIR", help="A directory or URL, for commits and events.")]
    workers_per_machine: Annotated[int, typer.Option(min=1)] = 8
    spares: Annotated[int | None, typer.Option(min=0, help="Idle machines. By default one for every 32.")] = None
    cpus_per_worker: Annotated[int | None, typer.Option(min=1, help="By default 1, or 4 for a GPU.")] = None
    warning: Annotated[int, typer.Option(min=1, metavar="SECONDS", help="The time to commit before a stop.")] = 120
    secret_file: Annotated[Path | None, typer.Option(help="Made if it is missing. By default the run's own.")] = None
    failure_domain: Annotated[
        str | None,
        typer.Option(metavar="WORD", help="Each machine's shell expands it: '$(cat /etc/rack)'. Or a nodes' label."),
    ] = None
    engine: options.EngineOption = None
    target: Annotated[str, typer.Option(metavar="NAME|FILE", help="The hardware, as for `meshcut train`.")] = "cpu"
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Print what would be submitted, and stop.")] = False
    as_json: options.JsonOption = False
    sbatch: Annotated[
        list[str] | None, _option(_SLURM, "One more line, such as --sbatch=--partition=cpu.", metavar="OPTION")
    ] = None
    hosts: Annotated[str | None, _option(_SSH, "Run on these, and wait for the end.", metavar="A,B,C|@FILE")] = None
    ssh: Annotated[str | None, _option(_SSH, "In place of `ssh`, such as 'ssh -i KEY'.", metavar="COMMAND")] = None
    python: Annotated[str | None, _option(_SSH, "The hosts' Python. By default this path.", metavar="PATH")] = None
    kubernetes: Annotated[bool, _option(_KUBERNETES, "Create a Job, with kubectl.", "--kubernetes")] = False
    image: Annotated[str | None, _option(_KUBERNETES, "The image that has Meshcut and the job.")] = None
    namespace: Annotated[str | None, _option(_KUBERNETES, "By default that of kubectl's context.")] = None
    volume: Annotated[
        list[str] | None, _option(_KUBERNETES, "Mount a claim, or the nodes' directory.", metavar="[CLAIM:]PATH")
    ] = None
    patch: Annotated[Path | None, _option(_KUBERNETES, "A strategic merge patch for the Job.", metavar="FILE")] = None
    env: Annotated[
        list[str] | None, _option("SSH and Kubernetes", "Pass on this variable too, in secret.", metavar="NAME")
    ] = None
    # It keeps the user's keys on this machine. It is off because machines without a role
    # could not reach the bucket. Turn it on if they have one, or if the keys would expire (journal/launchers.md).
    own_credentials: Annotated[
        bool, _option("SSH and Kubernetes", "Send no keys: the machines have a role.", "--own-credentials")
    ] = False

    @property
    def launcher(self) -> str:
        """What starts the machines."""
        return _KUBERNETES if self.kubernetes else _SLURM if self.hosts is None else _SSH

    @property
    def variables(self) -> dict[str, str]:
        """The environment variables that go along to hosts or pods."""
        return forwarded([self.run_dir, *self.arguments], self.env or (), self.own_credentials)

    def has(self, flag: str) -> bool:
        """Returns whether this flag of `meshcut train` was given."""
        return any(argument.partition("=")[0] == flag for argument in self.arguments)

    def __post_init__(self) -> None:
        self.run_dir = locate(self.run_dir)
        for flag in filter(self.has, _REFUSED):
            raise BadInput(f"`meshcut submit` does not take {flag}. {_REFUSED[flag].format(launcher=self.launcher)}")
        if (step := flag_value(self.arguments, "--from-step")) and step != flag_value(self.arguments, "--steps"):
            raise BadInput(
                f"A restarted job would go back again. So first submit with --from-step {step} --steps {step}, which "
                "only goes back, and then without --from-step."
            )
        for name, launchers in _ONLY_FOR.items():
            if getattr(self, name) and self.launcher not in launchers:
                flag, others = name.replace("_", "-"), " or ".join(launchers)
                raise BadInput(f"--{flag} is for {others}, and this job is for {self.launcher}. Leave it out.")
        self.code = _copy_at_start(self.arguments)


def _copy_at_start(arguments: Sequence[str]) -> SubmittedCode:
    """Copies the project at once, since hosts may take a minute to answer. Otherwise the trial does that."""
    if arguments and not arguments[0].startswith("-"):
        return SubmittedCode.of(pack(arguments[0]))
    return SubmittedCode()


@with_flag_group(SubmitFlags)
def submit(flags: SubmitFlags) -> None:
    """Check that a job fits, and start it on a cluster: with Slurm, on --hosts by SSH, or on --kubernetes."""
    if flags.launcher != _SSH and not flags.has("--etcd"):
        refuse_if_on_hosts(flags.run_dir)
    {_SLURM: _with_slurm, _SSH: _on_hosts, _KUBERNETES: _on_kubernetes}[flags.launcher](flags)


def _with_slurm(flags: SubmitFlags) -> None:
    if not flags.has("--etcd") and (etcd := remembered_etcd(flags.run_dir)):  # A node's own disk may not know it.
        flags.arguments = [*flags.arguments, *etcd.arguments, "--etcd-name", etcd.name]
    if flags.has("--etcd"):
        queueing.check_for_local_disks(flags.secret_file, flags.sbatch or ())
    if not flags.dry_run:
        queueing.refuse_if_queued(flags.run_dir)
    run, figures = _plan(flags)
    request = queueing.request_for(run, flags.secret_file, flags.sbatch or (), flags.dry_run)
    if flags.dry_run:
        _show(batch_script(request), figures, flags)
        return
    job = queueing.queue(request)
    text = (
        f"Submitted Slurm job {job}. Follow it with: meshcut status {flags.run_dir}\n"
        f"To commit and stop: scancel --signal=INT {job}"
    )
    print(json.dumps(figures | {"job": job}) if flags.as_json else text)


def _on_hosts(flags: SubmitFlags) -> None:
    hosts = parse_hosts(flags.hosts or "", flags.ssh or "ssh", flags.python or sys.executable)
    variables = flags.variables | {name: os.environ[name] for name in ["PYTHONPATH"] if name in os.environ}
    if flags.has("--etcd") and flags.secret_file is None:
        raise BadInput("With --etcd, name the run's --secret-file. Or leave it out, and the hosts run their own etcd.")
    if flags.dry_run:
        run, figures = _plan(flags)
        _show(launch.describe(run, hosts, variables), figures, flags)
        return
    etcd = etcd_named_by(flags.arguments, flags.run_dir, flags.secret_file)
    wishes = launch.Wishes(
        *(hosts, flags.run_dir, flags.arguments, variables, public(variables, flags.env or ())),
        *(flags.secret_file, etcd, flags.failure_domain, flags.warning),
    )
    hosted = launch.Launch(wishes)
    end = hosted.run(lambda more, in_trial: _plan(flags, more, in_trial)[0])
    if end.result:
        result = TrainResult(**json.loads(end.result))
        print(end.result if flags.as_json else describe_result(result, flags.run_dir, None))
    raise typer.Exit(end.exit_code or 0)


def _on_kubernetes(flags: SubmitFlags) -> None:
    from meshcut.deploy.kubernetes import kubectl, manifests, volume

    if not flags.image:
        raise BadInput("--kubernetes needs an --image that has Meshcut and the job. docs/submit.md builds one.")
    if flags.has("--etcd"):
        raise BadInput("A pod's own disk goes with it, so --etcd cannot keep the run. Use a bucket, or a --volume.")
    options.read_file(flags.patch, "--patch")
    volumes = [manifests.Volume.parse(text) for text in flags.volume or ()]
    named = flags.env or ()
    variables = {name: value for name, value in flags.variables.items() if name in named or not is_local_path(name)}
    run, figures = _plan(flags)
    workload = manifests.Workload(run, flags.image, volumes, variables, flags.namespace, named)
    job = kubectl.job_of(workload, flags.patch)
    if workload.uses_nodes_directory:
        say(f"no --volume holds {run.run_dir}, so this machine and every node must have it on a shared file system.")
    if flags.dry_run:
        _show(kubectl.describe(workload, job), figures, flags)
        return
    options.exit_by_exception_on_signals()
    secret = Secret.read_or_create(flags.secret_file) if flags.secret_file else Secret.generate()
    kubectl.clear_ended_job(workload)
    storage = storage_of(flags.run_dir)  # This machine need not have the pods' volumes, or their rights.
    if workload.uses_nodes_directory or (bucket_url(flags.run_dir) and not flags.own_credentials):
        run_id = create_run(storage)
    elif workload.nodes_volume:
        run_id = volume.create_here(flags.run_dir, workload.nodes_volume)
    else:
        run_id = storage.open_log().run_id
    workload = replace(workload, run=replace(run, run_id=run_id))
    kubectl.submit(workload, kubectl.job_of(workload, flags.patch), secret)
    text = (
        f"Created the Job {workload.name}, with {workload.pods} pods. Follow it with: meshcut status {run.run_dir}\n"
        f"To commit and stop: kubectl delete job {workload.name}{f' -n {flags.namespace}' * bool(flags.namespace)}"
    )
    print(json.dumps(figures | {"job": workload.name}) if flags.as_json else text)


def _show(text: str, figures: dict[str, Any], flags: SubmitFlags) -> None:
    """Prints what a dry run would have submitted."""
    print(text.rstrip("\n"))
    if flags.as_json:
        print(json.dumps(figures | {"job": None}))


def _plan(
    flags: SubmitFlags, more: Sequence[str] = (), in_trial: Sequence[str] = ()
) -> tuple[Submission, dict[str, Any]]:
    """Returns the run and its plan's figures, from a trial that refuses here whatever the machines would refuse later.

    The machines' commands get `more` arguments, and the trial gets those `in_trial`.
    """
    arguments = [*flags.arguments, "--workers-per-machine", str(flags.workers_per_machine)]
    if flags.target != "cpu":
        arguments += ["--target", flags.target]
    if flags.has("--etcd") and not flags.has("--etcd-name"):  # DIR has one path everywhere, so that can name the run.
        arguments += ["--etcd-name", default_etcd_name(flags.run_dir)]
    if flags.launcher != _SLURM:
        arguments += HAND_OVER
    engine = engine_of({"engine": flags.engine, "target": flags.target})
    uses_gpus = find_target(flags.target).platform == "cuda" and not flags.has("--stand-in")
    access = ["--secret-file", str(flags.secret_file)] if flags.has("--etcd") else []  # The trial reads the log.
    trial = [*arguments, *access, "--run-dir", flags.run_dir, "--engine", engine, *in_trial, "--dry-run", "--json"]
    skips_bucket = flags.dry_run and bucket_url(flags.run_dir)  # A dry run needs neither the cluster nor its store.
    with tempfile.TemporaryDirectory() as scratch, contextlib.closing(MemoryFile("planned")) as reply:
        trial += ["--run-dir", scratch, "--rehearsal"] if skips_bucket else []
        environment = os.environ | flags.code.offer() | Mandate(code_path=reply.path).offer()
        answer = subprocess.run([*MESHCUT, "train", *trial], stdout=subprocess.PIPE, text=True, env=environment)
        encoded = Path(reply.path).read_bytes()
    if answer.returncode == DoesNotFit.exit_code:
        raise DoesNotFit("Nothing was submitted.")
    if answer.returncode:
        raise typer.Exit(answer.returncode)
    figures = json.loads(answer.stdout.splitlines()[-1])
    if skips_bucket:
        figures["process_bytes"] += BUCKET_CLIENT_BYTES
    planned = msgspec.msgpack.decode(encoded, type=Planned)
    if parent := planned.parent:  # The later flag counts.
        arguments += ["--fork-from", f"{parent.run_dir}@{parent.save.step}"]
    if planned.inherited.min_workers and not flags.has("--min-workers"):
        arguments += ["--min-workers", str(planned.inherited.min_workers)]
    if planned.inherited.uses_gpus and not flags.has("--stand-in"):
        uses_gpus, engine = True, "jax"
    workers, arguments = Mesh.of(figures["mesh"]).size, [*arguments, *more]
    copies = Policy().choosing(storage_choices(arguments)).copies if flag_value(arguments, "--etcd") else 1
    run = Submission(
        flags.run_dir,
        arguments,
        engine,
        workers,
        min(flags.workers_per_machine, workers),
        figures["process_bytes"],
        slot_bytes=figures["slot_bytes"],
        spares=flags.spares,
        cpus_per_worker=flags.cpus_per_worker or (CPUS_PER_GPU if uses_gpus else 1),
        uses_gpus=uses_gpus,
        warning_s=flags.warning,
        copies=copies,
        failure_domain=flags.failure_domain,
        code=planned.code,
    )
    return run, figures
