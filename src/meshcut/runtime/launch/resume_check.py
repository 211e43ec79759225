"""Compiles a job for its run directory, and refuses one that would not continue that run bit for bit."""

import contextlib
import dataclasses
import hashlib
import random
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import jax
import msgspec
import numpy as np

from meshcut import checkpoint as store
from meshcut import compiler
from meshcut.backends.executable import Bundle
from meshcut.compiler.plan_file import PlanDoesNotApply
from meshcut.errors import BadInput
from meshcut.frontend import Job, JobSpec, load_job
from meshcut.runtime.config import ADMISSION, JobSource, Program
from meshcut.runtime.input.data_sample import DataSample, sample_first_batch, samples_differ
from meshcut.runtime.input.job_code import JobCode
from meshcut.runtime.launch.policy import Policy, choose_policy, starts_afresh
from meshcut.runtime.launch.request import Cluster, Training
from meshcut.sharding import Mesh

FOLLOWS_FROM = {
    "program": {"plan", "state", "data"},
    "mesh": {"plan", "links", "program", "data"},
    "engine": {"plan", "numerics"},
    "numerics": {"plan"},
    "plan": {"links"},
}
"""What else may change, when the user has allowed one change."""


@dataclass(frozen=True)
class Candidate:
    run: store.Run
    program: Program
    policy: Policy
    replaces: store.Run | None
    """What the log held when this was compiled."""

    @property
    def job_changes(self) -> list[str]:
        """Describes what differs from the run's last command in the job's settings, source files and data."""
        old, new = self.replaces and self.replaces.invocation, self.run.invocation
        if not old or not new:
            return []
        changes = [
            f"--set {key} was {old.settings.get(key, 'left out')}, and is now {new.settings.get(key, 'left out')}"
            for key in old.settings | new.settings
            if old.settings.get(key) != new.settings.get(key)
        ]
        if old.code_hash != new.code_hash:
            changes.append("its source has been edited")
        if old.data_sample != new.data_sample:
            changes.append("its first batch has other values")
        return changes


def prepare(training: Training, cluster: Cluster, source: JobSource, say: Callable[[str], None]) -> Candidate:
    """Changes nothing in the run directory."""
    log = _open_log(training, cluster)
    recorded = log.run
    if training.job_file:
        job = load_job(JobSpec(source.path, source.settings), source.mesh)
    else:
        job = Job.like(training.job, source.mesh)
    policy, inherited = choose_policy(training, cluster, log)
    if policy.eval_every and not job.evaluate:
        raise BadInput("--eval-every needs a job with `evaluate` and `eval_batch`. Add them, or set it to never.")
    sample = sample_first_batch(job)
    code = JobCode.capture(training.job_file) if training.job_file else None
    if recorded:
        _refuse_changes(training, _changes_asked_for(training, recorded))
    compiled = _compile(job, training, recorded)
    bundle = compiled.bundle
    schema = store.Schema.of(bundle.mesh, bundle.state)
    identity = bundle.program_hash, training.seed, bundle.numerics, bundle.engine, bundle.plan_hash
    run = store.Run(*identity, compiled.plan_file, bundle.target, schema)
    if recorded:
        data_change = _data_change(recorded, sample, bundle)
        _refuse_changes(training, recorded.differences(run) | data_change)
        if recorded.invocation and not data_change:
            sample = recorded.invocation.data_sample  # Equal but for rounding, which is no reason to record it again.
    if inherited:
        say(f"The run goes on with {' '.join(inherited)}, as before.")
    init_from = None
    if policy.init_from and starts_afresh(training, log):
        init_from, note = store.check_weights(policy.init_from, bundle.state)
        policy = msgspec.structs.replace(policy, init_from=init_from)
        say(note)
    invocation = store.Invocation(msgspec.to_builtins(policy), source.settings, code.hash if code else "", sample)
    run = msgspec.structs.replace(run, invocation=invocation)
    seed_key = np.asarray(jax.random.key_data(jax.random.key(training.seed))).tobytes()
    program = Program(
        id=_program_id(identity, invocation, training, cluster),
        bundle=bundle,
        job=source,
        last_step=training.steps,
        seed_key=seed_key,
        step_deadline_s=policy.step_deadline_s,
        eval_every=policy.eval_every,
        init_from=init_from,
        traced_steps=training.tracing.window(bundle, _first_commit(training, log)) if training.tracing else None,
        etcd=cluster.etcd,
        code=code,
        data_sample=sample,
    )
    return Candidate(run, program, policy, recorded)


def admit(training: Training, cluster: Cluster, candidate: Candidate) -> store.CommitLog | None:
    """Records the run, and goes back if asked to. None if another coordinator has recorded its own meanwhile."""
    log = _open_log(training, cluster)
    if training.from_step and (checkpoint := log.checkpoint(training.from_step)) and not cluster.etcd:
        verify(training.run_dir, checkpoint)
    if cluster.etcd:
        store.remember_etcd(training.run_dir, cluster.etcd)
    is_recorded = log.run and not log.run.differences(candidate.run) and log.run.invocation == candidate.run.invocation
    if is_recorded and training.from_step is None:
        return log
    with contextlib.suppress(store.Fenced):
        if log.run == candidate.replaces:
            log.begin_generation(ADMISSION, "the run was recorded or changed", training.from_step)
        if log.run == candidate.replaces:
            log.record_run(candidate.run)
            return log
    time.sleep(random.uniform(0.1, 0.5))
    return None


def verify(run_dir: str | Path, checkpoint: store.Checkpoint) -> None:
    with store.Shards(run_dir).reader(checkpoint) as reader:
        reader.verify()


def _program_id(identity: tuple, invocation: store.Invocation, training: Training, cluster: Cluster) -> str:
    """Agents outlive a command that is killed, and keep its program unless the next one's id differs."""
    job = training.job_file, invocation.settings, invocation.code_hash, invocation.data_sample
    workers_policy = [invocation.policy[field] for field in ("init_from", "eval_every", "step_deadline_s")]
    described = identity, job, workers_policy, training.from_step, training.steps, cluster.etcd and cluster.etcd.name
    return hashlib.blake2b(msgspec.msgpack.encode(described, order="sorted"), digest_size=8).hexdigest()


def _first_commit(training: Training, log: store.CommitLog) -> int:
    """The step that training will go on from."""
    if training.from_step is not None:
        return training.from_step
    return latest.step if (latest := log.latest) else 0


def _open_log(training: Training, cluster: Cluster) -> store.CommitLog:
    return store.open_log(training.run_dir, cluster.etcd, skip_damaged=training.from_step is not None)


def _changes_asked_for(training: Training, recorded: store.Run) -> dict[str, str]:
    """Those that are plain before compiling."""
    schema = store.Schema(Mesh.of(training.mesh), recorded.schema.leaves)
    asked = msgspec.structs.replace(recorded, seed=training.seed, engine=training.engine, schema=schema)
    return recorded.differences(asked)


def _data_change(recorded: store.Run, sample: DataSample, bundle: Bundle) -> dict[str, str]:
    dtypes = {leaf.name: leaf.dtype for leaf in bundle.batch}
    if recorded.invocation is None or not samples_differ(recorded.invocation.data_sample, sample, dtypes):
        return {}
    settings = "".join(f" --set {key}={value}" for key, value in recorded.invocation.settings.items())
    return {"data": "batch(0) has other values" + (f" than it had with{settings}" if settings else "")}


def _compile(job: Job, training: Training, recorded: store.Run | None) -> compiler.Compiled:
    """A run that resumes keeps its plan, links and numerics, whatever this machine would choose."""
    options = compiler.Options(engine=training.engine, **training.compiler_options)
    allowed = training.allow_changes
    if recorded is None:
        return compiler.compile_job(job, options)
    if "numerics" not in allowed and recorded.engine == training.engine:
        options = dataclasses.replace(options, numerics=recorded.numerics)
    if "plan" in allowed or recorded.schema.mesh != Mesh.of(training.mesh) or options.replay:
        return compiler.compile_job(job, options)
    options = dataclasses.replace(options, target=recorded.target)
    try:
        return compiler.compile_job(job, dataclasses.replace(options, replay=recorded.plan_file))
    except PlanDoesNotApply:
        _refuse_changes(training, {"program": "the step, its shapes or its sharding rules are not those of the run"})
        return compiler.compile_job(job, options)


def _refuse_changes(training: Training, changes: dict[str, str]) -> None:
    allowed = set(training.allow_changes)
    allowed |= {then for change in allowed & changes.keys() for then in FOLLOWS_FROM.get(change, ())}
    if training.from_step != 0 and "state" in changes:
        allowed.discard("state")
    refused = {what: change for what, change in changes.items() if what not in allowed}
    if not refused:
        return
    causes = [what for what in refused if not any(what in FOLLOWS_FROM.get(other, ()) for other in refused)]
    shown = causes + (["state"] if "state" in refused and "state" not in causes else [])
    lines = "".join(f"  {what}: {refused[what]}\n" for what in shown)
    advice = "Undo that, or use a new --run-dir"
    if "state" not in refused:
        advice += f", or go on from the last commit with --allow-change {','.join(causes)}"
    raise BadInput(f"This does not match the run in {training.run_dir}:\n{lines}{advice}.")
