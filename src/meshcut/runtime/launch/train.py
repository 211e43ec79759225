"""The sequence of one `meshcut train`: check the request, compile, record the run, and supervise it to its end.

This process does no training. It starts a coordinator and, if this machine offers workers, an agent. It restarts
either one that dies, and reports what they write to events.jsonl.

It has two phases. The first only reads, and makes every check that can refuse the command. The second begins with the
lock on the run's directory, and nothing in it can end with exit code 2 or 3. A standby that compiles for
long lends its workers meanwhile to a leader that was given the same job and flags, and that counts as a write.
"""

import asyncio
import contextlib
import dataclasses
import importlib
import os
import signal
import time
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec

from meshcut import commits, rpc
from meshcut.backends.executable import Bundle
from meshcut.backends.registry import check_devices, check_engine
from meshcut.commits import remembered_etcd
from meshcut.commits.replication.sites import has_local_copies
from meshcut.errors import BadInput, DoesNotFit, MeshcutError, no_refusals
from meshcut.project.command import copied
from meshcut.runtime.config import JobSource
from meshcut.runtime.history.events import Observer
from meshcut.runtime.history.location import history_of
from meshcut.runtime.history.timeline import read_timeline
from meshcut.runtime.launch.agent import start_agent, wait_for_agent
from meshcut.runtime.launch.coordinator import coordinator_setup, wait_for_outcome
from meshcut.runtime.launch.disk_room import refuse_unless_it_fits
from meshcut.runtime.launch.reporter import Reporter
from meshcut.runtime.launch.request import Cluster, Training, check_request
from meshcut.runtime.launch.result import TrainResult, advise_after_going_back, exit_code_of_stop
from meshcut.runtime.launch.run_record import (
    PreparedRun,
    collect_the_rest,
    confirm_outcome,
    is_overtaken,
    keep_export_description,
    open_run_log,
    record_run,
)
from meshcut.runtime.launch.survival import Exposure, refuse_unless_survivable
from meshcut.runtime.os.addresses import open_listener
from meshcut.runtime.os.supervisor import Interrupted, Signals, Supervised
from meshcut.runtime.other_plans import describe_cost
from meshcut.runtime.protocol.messages import Outcome
from meshcut.runtime.services import admission
from meshcut.runtime.services.lobby import LobbySetup
from meshcut.storage.kinds import bucket_url, locate
from meshcut.storage.permissions import refuse_if_exposed
from meshcut.support.builds import own_build
from meshcut.system import processes
from meshcut.system.forks import kept_from_forks
from meshcut.system.threads import in_background

ASK_OTHERS_S = 1.5
"""How long the other coordinators have to say which run they serve. Those that are still starting cannot."""


class Stopped(MeshcutError):
    """A signal ended the command before there was anything to commit, or a second one did not wait for the commit."""

    def __init__(self, signal_number: int) -> None:
        super().__init__("Stopped. Everything that was committed is safe; run the same command again to resume.")
        self.exit_code = 128 + signal_number


class _Drained(Interrupted):
    """The command was interrupted, and its agent has since left and said what may become of its disk."""


class Launched(NamedTuple):
    """A run whose processes have started on this machine."""

    training: Training
    cluster: Cluster
    prepared: PreparedRun
    log: commits.CommitLog
    secret: rpc.Secret
    coordinator: Supervised
    agent: Supervised | None
    reporter: Reporter
    signals: Signals
    idle: str | None
    """What to tell the user at the end, if the run has no step to take."""


def train(
    training: Training,
    cluster: Cluster | None = None,
    observers: Sequence[Observer] = (),
    started_at: float | None = None,
    evaluate_last: Callable[[Training, Cluster, Reporter], None] | None = None,
) -> TrainResult:
    """Trains until `training.steps` is committed, resuming and recovering as needed.

    Observers are called with each line of events.jsonl as it appears, and first with a "compiled" event that is
    not in that file. A stop signal commits and returns, with `stopped_by` set.
    """
    training, cluster = located(training, cluster)
    reporter = Reporter(observers, started_at or time.time(), cluster.has_standbys)
    # A terminal that closes on one machine is no reason to stop a run that a standby can lead.
    hands_over_on = [signal.SIGHUP] * cluster.has_standbys + [signal.SIGTERM] * (cluster.on_sigterm == "hand-over")
    signals = Signals(hands_over_on, waits_for_commit=training.commits_on_signal)
    try:
        with signals.caught(), contextlib.ExitStack() as stack:
            launched = launch(training, cluster, reporter, signals, stack)
            result = launched if isinstance(launched, TrainResult) else conclude(launched)
            if evaluate_last and reporter.may_owe_evaluation and not result.stopped_by:
                evaluate_last(training, cluster, reporter)
                return dataclasses.replace(result, evaluation=reporter.evaluation)
            return result
    except Interrupted as interruption:
        failure: MeshcutError = Stopped(signals.received or 0)
        if not isinstance(interruption, _Drained) and has_local_copies(training.run_dir):
            failure.args = (f"{failure} This machine has copies of the run's commits, so its disk must be kept.",)
    except MeshcutError as error:
        if training.from_step is None:
            raise
        failure = error
    if training.from_step is not None and reporter.has_seen_a_step:
        failure.args = (advise_after_going_back(str(failure)),)
    raise failure from None


def located(training: Training, cluster: Cluster | None) -> tuple[Training, Cluster]:
    """Returns a request with the place of its run settled, and with the etcd that its directory remembers."""
    processes.open_standard_streams()
    training = dataclasses.replace(training, run_dir=locate(training.run_dir))
    if not bucket_url(training.run_dir):  # What the directory remembers is read next.
        refuse_if_exposed(training.run_dir, may_be_missing=True)
    cluster = cluster or Cluster()
    return training, dataclasses.replace(cluster, etcd=cluster.etcd or remembered_etcd(training.run_dir))


def preview(training: Training, cluster: Cluster, say: Callable[[str], None], workers: int | None = None) -> Bundle:
    """Returns the compiled job, or refuses as `train` would. It starts and changes nothing.

    A launcher says how many `workers` each of its machines will have.
    """
    from meshcut.backends.accelerator.drivers import require_closed_ports
    from meshcut.runtime.launch.plans import certify_smaller
    from meshcut.runtime.launch.prepare import prepare_run

    check_engine(training.engine)
    cluster.check_storage(training.run_dir)
    (storage := cluster.storage(training.run_dir)).refuse_if_live()
    if not cluster.rehearsal:
        storage.refuse_if_expiring()
    _check_etcd_name(training, cluster, claims=False)
    prepared = prepare_run(training, cluster, training.job_source, say)
    require_closed_ports(prepared.program.bundle)
    if workers is None:  # What a launcher sees here may not be the run's disk.
        refuse_unless_it_fits(storage, prepared.needed_bytes)
    _check_survival(training, dataclasses.replace(cluster, workers=workers or cluster.workers), prepared)
    if orders := (plans := prepared.plans).orders(prepared.policy.min_workers, plans.course, plans.step):
        for result in certify_smaller(prepared.program, plans.recipe, orders):
            say(describe_cost(result.figures))
    return prepared.worst_bundle


def launch(
    training: Training, cluster: Cluster, reporter: Reporter, signals: Signals, stack: contextlib.ExitStack
) -> Launched | TrainResult:
    """Starts the run, or returns its result if nothing is left to do. `stack` closes all that it starts or opens."""
    check_request(training, cluster)
    storage, history = cluster.storage(training.run_dir), history_of(training.run_dir)
    reporter.folder = events_dir = stack.enter_context(history.folder())
    secret = stack.enter_context(_secret_of(training, cluster))
    source = _job_source(training, secret, reporter, stack)
    stack.enter_context(reporter.until_commit)
    patience = stack.enter_context(contextlib.ExitStack())
    patience.enter_context(storage.awaited(reporter.note))
    _check_etcd_name(training, cluster, claims=False)
    log_length = open_run_log(training, cluster).extent.length if cluster.has_standbys else None

    # The two processes start first, so that their imports and their forking overlap the compiler's work.
    listener = stack.enter_context(open_listener(cluster.listen))
    stack.enter_context(kept_from_forks(listener.fileno()))
    admitted = stack.enter_context(contextlib.closing(processes.MemoryFile("admitted")))
    stack.enter_context(no_refusals(lambda: os.path.getsize(admitted.path)))
    own_agent = stack.enter_context(contextlib.ExitStack())

    def start_own_agent() -> Supervised | None:
        if not (workers := cluster.local_workers(training)):
            return None
        addresses = cluster.coordinators or (rpc.Address(cluster.listen.host, listener.getsockname()[1]),)
        machine = dataclasses.replace(cluster, coordinators=addresses, workers=workers)
        return own_agent.enter_context(
            start_agent(
                training.run_dir, events_dir, machine, secret, training.engine, admitted, source, training.request_hash
            )
        )

    agent = start_own_agent()
    coordinator = stack.enter_context(contextlib.closing(Supervised("coordinator", listener)))
    coordinator.prepare(LobbySetup(secret, own_build()))

    @stack.push
    def drain(kind: type[BaseException] | None, *_: object) -> None:
        """Until supervision has begun, a signal interrupts. But the workers may train under another coordinator."""
        is_starting_standby = kind is Interrupted and cluster.has_standbys and not signals.deferred
        if is_starting_standby and agent and os.path.getsize(admitted.path):
            wait_for_agent(agent, signals)
            raise _Drained

    with signals.held():
        importlib.import_module("meshcut.compiler")  # This imports JAX, which takes seconds.
    # A standby that the run's end overtakes is like any other: the copies were counted while this command ran.
    may_be_repeat = storage.is_shared or not cluster.has_standbys or _is_done(training, open_run_log(training, cluster))
    prepared = _check(training, cluster, source, secret, reporter)
    if prepared.run.engine != training.engine:  # The run or a stored plan is for an accelerator.
        training = dataclasses.replace(training, engine=prepared.run.engine)
        own_agent.close()
        agent = start_own_agent()
    if not cluster.rehearsal:
        storage.refuse_if_expiring()
    _check_etcd_name(training, cluster, claims=True)
    stack.enter_context(storage.lock(shared=cluster.has_standbys))
    os.ftruncate(admitted.fd, 1)
    prepared, log = _record(training, cluster, source, prepared, reporter)
    stack.enter_context(history.kept(events_dir, log.run_id, reporter.note))
    bundle = prepared.worst_bundle
    reporter.decode = prepared.decode
    reporter.compiled(bundle, run=log.run_id, run_dir=training.run_dir, seed=training.seed, settings=source.settings)

    latest, damage, idle = log.as_proposed().latest, None, None
    is_done = _is_done(training, log)
    reporter.may_owe_evaluation = bool(prepared.program.eval_every and latest and 0 < latest.step == training.steps)
    if latest and is_done and storage.is_shared:
        damage = _confirm_last_commit(training, cluster, log)
        # With other machines the coordinator must run even if nothing is left to do, to tell their agents so.
        if not cluster.needs_other_machines(training):
            if damage:
                raise commits.Damaged(damage)
            idle = f"Nothing is left to do: step {latest.step} is committed, and --steps is the total."
            reporter.record("resume", step=latest.step, generation=log.generation)
            if not prepared.recheck.is_owed(log.recheck) and not (log.recheck and log.recheck.is_open):
                reporter.note(idle)
                return reporter.result(bundle, Outcome(latest.step, latest.digest), stopped_by=None)

    reporter.start_following(log.run_id)
    if code := prepared.program.code:
        reporter.record("project", hash=code.copy_hash, bytes=len(code.archive))
    assert log.identity
    timeline_path = _timeline_path(training, bundle, stack)
    setup = coordinator_setup(training, cluster, prepared, log.identity, secret, timeline_path, events_dir)
    backlog = stack.enter_context(contextlib.closing(processes.MemoryFile("events")))
    setup = msgspec.structs.replace(setup, backlog_path=backlog.path)
    results = stack.enter_context(contextlib.closing(processes.MemoryFile("plans")))
    setup = msgspec.structs.replace(setup, plans=msgspec.structs.replace(setup.plans, results_path=results.path))
    assert prepared.additions
    prepared.additions.announce = partial(reporter.record, "shapes_compiled")
    command = stack.enter_context(prepared.additions.served(setup.plans, secret, reporter.errands))
    verifies = is_done and may_be_repeat and not storage.is_shared
    config = msgspec.structs.replace(
        setup.config, verifies_last_commit=verifies, damage=damage, log_length_at_start=log_length
    )
    coordinator.begin(msgspec.structs.replace(setup, config=config, proposal_at=log.proposal_at, command=command))
    patience.close()  # From here on a signal no longer interrupts a wait.
    return Launched(training, cluster, prepared, log, secret, coordinator, agent, reporter, signals, idle)


def conclude(launched: Launched) -> TrainResult:
    """Supervises a run to its end, and returns its result or raises its error."""
    training, cluster, prepared, log, _, coordinator, agent, reporter, signals, idle = launched
    storage = cluster.storage(training.run_dir)
    outcome = wait_for_outcome(
        coordinator, agent, signals, reporter, not cluster.secret_file, bool(training.caller_port)
    )

    if outcome.note:
        reporter.note(outcome.note)
    if outcome.error:
        if reporter.saw_damage:  # This names every lost shard, not just one worker's.
            log.refresh()
            storage.verify(log.as_proposed().checkpoint())
        raise MeshcutError(outcome.error)
    if outcome.unverified:
        _verify_from_own_disk(storage, log, outcome.unverified)
        reporter.note(f"Only this disk's copy of the commit is verified, and it may be the last: {outcome.unverified}.")
    if storage.is_shared:
        confirm_outcome(training, log, outcome.committed_step)
    if outcome.unchecked == "no machines":
        from meshcut.runtime.launch.data_check import recheck_alone

        reporter.note("No agent is left to check the earlier batches, so this command does.")
        recheck_alone(prepared.program, log, lambda: signals.received)
    # A standby gets no signal when the leader is stopped, but it must not exit as if the run were done.
    is_unfinished = outcome.committed_step is None or outcome.committed_step < training.steps
    is_unfinished = is_unfinished or outcome.unchecked == "stopped"
    stopped_by = signals.received or (signal.SIGTERM.value if is_unfinished else None)
    if storage.is_shared and not stopped_by:
        collect_the_rest(storage, log)
    if idle and not stopped_by:
        reporter.note(idle)
    # A standby that leaves has an empty outcome.
    has_run_ended = not signals.hands_over and (outcome != Outcome() or not cluster.has_standbys)
    outcome = _as_logged(outcome, log, stopped_by) if stopped_by else outcome
    if stopped_by and not training.caller_port:
        # After a hand-over the command may have seen steps of the next leader's, which that one owes.
        seen = min(reporter.furthest_step, training.steps) if signals.received and has_run_ended else 0
        exit_code_of_stop(stopped_by, max(seen, outcome.unsaved or 0), outcome.committed_step)
    return reporter.result(prepared.worst_bundle, outcome, stopped_by)


def _as_logged(outcome: Outcome, log: commits.CommitLog, stopped_by: int) -> Outcome:
    """Returns a stopped command's outcome with the log's latest commit, which only a leader has kept up with."""
    try:
        log.refresh()
        latest = log.latest
    except (commits.LogUnavailable, commits.Damaged):
        if outcome.committed_step is None and not outcome.unsaved:
            raise Stopped(stopped_by) from None
        return outcome
    if latest and (outcome.committed_step is None or outcome.committed_step < latest.step):
        return msgspec.structs.replace(outcome, committed_step=latest.step, state_digest=latest.digest)
    return outcome


def _is_done(training: Training, log: commits.CommitLog) -> bool:
    latest = log.as_proposed().latest
    return latest is not None and latest.step >= training.steps


def _verify_from_own_disk(storage: commits.Storage, log: commits.CommitLog, why: str) -> None:
    """Reads the last commit without the other machines, since a run must not end well on one that may be lost."""
    log.refresh()
    last = log.checkpoint()
    assert last
    try:
        with storage.shards().reader(last) as reader:
            reader.verify()
    except (commits.Damaged, commits.Unreachable):
        raise MeshcutError(
            f"Step {last.commit.step} is committed, but its shards could not be verified: {why}. "
            "Run the same command again with the other machines' agents. `meshcut status` needs none of them."
        ) from None


def _confirm_last_commit(training: Training, cluster: Cluster, log: commits.CommitLog) -> str | None:
    """Reads the commit with which the command is to end, and returns why it cannot, or else goes back to it."""
    try:
        cluster.storage(training.run_dir).verify(log.as_proposed().checkpoint())
    except (commits.Damaged, commits.Unreachable) as error:
        return str(error)
    if training.from_step is not None:
        log.roll_back()
    return None


@contextlib.contextmanager
def _secret_of(training: Training, cluster: Cluster) -> Iterator[rpc.Secret]:
    """Yields the run's secret. A file that is made for it inside the run's directory is deleted after a refusal.

    One that is anywhere else stays, since another run may be using it by then. So may a standby.
    """
    path = cluster.secret_file
    is_private = path and Path(path).resolve().is_relative_to(Path(training.run_dir).resolve())
    made = path if path and is_private and not os.path.exists(path) and not cluster.has_standbys else None
    try:
        yield rpc.Secret.read_or_create(path) if path else rpc.Secret.generate()
    except (BadInput, DoesNotFit):
        if made:
            with contextlib.suppress(BadInput):
                commits.refuse_if_live(training.run_dir)  # The command that has the run may have read the secret.
                Path(made).unlink(missing_ok=True)
        raise


def _job_source(training: Training, secret: rpc.Secret, reporter: Reporter, stack: contextlib.ExitStack) -> JobSource:
    """Says where batch loaders find the job. One that has no file is served from this process."""
    if training.job_file:
        stack.enter_context(copied(training.job_file))
        return training.job_source
    from meshcut.job import Job
    from meshcut.runtime.loader.remote_job import serve_batches

    job = Job.like(training.job, training.job_source.mesh)
    address = stack.enter_context(serve_batches(job, secret, reporter.errands, has_loop=bool(training.caller_port)))
    return msgspec.structs.replace(training.job_source, served_at=address)


def _check(
    training: Training, cluster: Cluster, source: JobSource, secret: rpc.Secret, reporter: Reporter
) -> PreparedRun:
    """Compiles the job, and checks it against the run, this machine and the other coordinators. It writes nothing."""
    others = [address for address in cluster.coordinators if address != cluster.listen]
    welcomes = in_background(lambda: asyncio.run(admission.ask_identities(others, secret, ASK_OTHERS_S)), "mc-ask")
    from meshcut.runtime.launch.prepare import prepare_run

    prepared = prepare_run(training, cluster, source, reporter.note, reporter.until_commit)
    welcomes.result()  # Whoever answers has recorded its run, which may be this very change.
    if cluster.has_standbys and is_overtaken(open_run_log(training, cluster), prepared):
        prepared = prepare_run(training, cluster, source, reporter.note, reporter.until_commit)
    refuse_unless_it_fits(cluster.storage(training.run_dir), prepared.needed_bytes)
    _check_survival(training, cluster, prepared)
    if workers := cluster.local_workers(training):
        check_devices(prepared.program.bundle, workers)
    for welcome in welcomes.result():
        _check_serves_same_run(training, cluster, welcome.identity)
    if welcomes.result() and (running := open_run_log(training, cluster).run) and running.key != prepared.run.key:
        raise BadInput("Another of the --coordinators is running this run as it is. Stop it before changing the run.")
    return prepared


def _must_survive(training: Training, cluster: Cluster, prepared: PreparedRun) -> bool:
    """Returns whether the run is held to --survive, as a plain one on one machine is not."""
    return bool(prepared.policy.survive) and cluster.needs_other_machines(training) and not cluster.rehearsal


def _check_survival(training: Training, cluster: Cluster, prepared: PreparedRun) -> None:
    if _must_survive(training, cluster, prepared):
        is_new = open_run_log(training, cluster).latest_at is None
        exposure = Exposure.of(cluster.storage(training.run_dir), prepared.run.schema, is_new)
        refuse_unless_survivable(prepared.policy, exposure)


def _check_etcd_name(training: Training, cluster: Cluster, claims: bool) -> None:
    if cluster.has_standbys and cluster.has_default_etcd_name:
        cluster.storage(training.run_dir).check_name(cluster.machine, claims)


def _check_serves_same_run(training: Training, cluster: Cluster, theirs: commits.Identity) -> None:
    """Refuses a standby whose log is not the one that another coordinator is using."""
    advice = "Give all coordinators one directory on a shared file system, or the same --etcd and --etcd-name."
    if theirs.etcd_name != cluster.storage(training.run_dir).log_name:
        raise BadInput(f"Another of the --coordinators keeps the commit log in {theirs.log_place}. {advice}")
    try:
        with contextlib.suppress(OSError, commits.LogUnavailable):
            cluster.storage(training.run_dir).shards().ownership.check(theirs)
    except commits.WrongDirectory as problem:
        raise BadInput(f"Another of the --coordinators is running, and {problem}. {advice}") from None


def _record(
    training: Training, cluster: Cluster, source: JobSource, prepared: PreparedRun, reporter: Reporter
) -> tuple[PreparedRun, commits.CommitLog]:
    """Records the run in its log and its directory. If a standby has just recorded it, that plan is adopted."""
    from meshcut.runtime.launch.prepare import prepare_run

    while (log := record_run(training, cluster, prepared)) is None:
        prepared = prepare_run(training, cluster, source, reporter.note, reporter.until_commit)
    (storage := cluster.storage(training.run_dir)).claim(log.identity)
    keep_export_description(storage, prepared, reporter.note)
    if changes := "; ".join(prepared.job_changes):
        reporter.note(f"The job has changed since the run's last command: {changes}.")
        reporter.record("job_changed", reason=changes)
    program = msgspec.structs.replace(prepared.program, needs_reserves=_must_survive(training, cluster, prepared))
    return dataclasses.replace(prepared, program=program).for_run(log.run_id), log


def _timeline_path(training: Training, bundle: Bundle, stack: contextlib.ExitStack) -> str | None:
    """Makes the in-memory file in which the coordinator collects a trace, which is delivered when the run ends."""
    if (tracing := training.tracing) is None:
        return None
    file = stack.enter_context(contextlib.closing(processes.MemoryFile("timeline")))
    stack.callback(lambda: tracing.deliver(read_timeline(file.path, bundle)))
    return file.path
