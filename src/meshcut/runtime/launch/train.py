"""The commands' own process: it compiles, starts the coordinator and this machine's agent, and watches them."""

import contextlib
import dataclasses
import os
import signal
import socket
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

from meshcut import checkpoint as store
from meshcut import rpc
from meshcut.backends.executable import Bundle
from meshcut.checkpoint import remembered_etcd
from meshcut.errors import BadInput, MeshcutError
from meshcut.runtime.config import AgentSetup, CoordinatorSetup, JobSource
from meshcut.runtime.launch.request import Cluster, Training
from meshcut.runtime.launch.result import Tally, TrainResult
from meshcut.runtime.os import processes
from meshcut.runtime.os.addresses import open_listener
from meshcut.runtime.os.processes import MemoryFile
from meshcut.runtime.os.supervisor import Done, Interrupted, Signals, Supervised, supervise
from meshcut.runtime.protocol import CoordinatorConfig, Timing
from meshcut.runtime.protocol.messages import Outcome
from meshcut.runtime.telemetry.events import EventTail, Observer, append_lines, decode_events, encode_event
from meshcut.runtime.telemetry.timeline import read_timeline
from meshcut.runtime.worker.engine import check_engine
from meshcut.sharding import Mesh

if TYPE_CHECKING:
    from meshcut.runtime.launch.resume_check import Candidate

AGENT_PATIENCE_S = 3600.0


class Stopped(MeshcutError):
    """By a signal, before there was anything to commit or without waiting for it."""

    def __init__(self, number: int) -> None:
        super().__init__("Stopped. Everything that was committed is safe; run the same command again to resume.")
        self.exit_code = 128 + number


def train(
    training: Training,
    cluster: Cluster | None = None,
    observers: Sequence[Observer] = (),
    started_at: float | None = None,
) -> TrainResult:
    """Trains until `training.steps` is committed, resuming and recovering as needed.

    Observers are called with each line of events.jsonl as it appears, and first with a "compiled" event that is
    not in that file. Ctrl-C or SIGTERM commits and returns, with `stopped_by` set.
    """
    processes.open_standard_streams()
    signals = Signals()
    try:
        with signals.caught(), contextlib.ExitStack() as stack:
            return _Launch(training, cluster or Cluster(), observers, started_at or time.time(), stack).run(signals)
    except Interrupted:
        raise Stopped(signals.received or 0) from None


def preview(training: Training, cluster: Cluster, say: Callable[[str], None]) -> Bundle:
    """Compiles, and refuses whatever `train` would. Starts nothing, and leaves the run directory as it is."""
    from meshcut.runtime.launch import resume_check

    check_engine(training.engine)
    store.refuse_if_live(training.run_dir)
    source = JobSource(training.job_file or "", dict(training.settings), dict(training.mesh))
    return resume_check.prepare(training, cluster, source, say).program.bundle


def run_agent(
    run_dir: str | Path, cluster: Cluster, engine: str = "native", patience_s: float = AGENT_PATIENCE_S
) -> int | None:
    """Offers this machine to a job until that job ends. Returns the signal that stopped it, if one did."""
    if not (cluster.coordinators and cluster.secret_file and cluster.workers):
        raise BadInput("An agent needs --coordinators, --secret-file, and --workers of at least 1.")
    check_engine(engine)
    setup = _agent_setup(run_dir, cluster, rpc.Secret.read(cluster.secret_file), cluster.coordinators, cluster.workers)
    signals = Signals()
    with contextlib.suppress(Interrupted), signals.caught(), contextlib.closing(Supervised("agent")) as agent:
        agent.begin(msgspec.structs.replace(setup, engine=engine, patience_s=patience_s))
        _raise_if_failed(_see_out(agent, signals))
    return signals.received


class _Launch:
    def __init__(
        self,
        training: Training,
        cluster: Cluster,
        observers: Sequence[Observer],
        started_at: float,
        stack: contextlib.ExitStack,
    ) -> None:
        self._training = dataclasses.replace(training, run_dir=os.path.abspath(training.run_dir))
        self._run_dir = os.path.abspath(training.run_dir)
        self._cluster = dataclasses.replace(cluster, etcd=cluster.etcd or remembered_etcd(self._run_dir))
        self._mesh = Mesh.of(training.mesh)
        self._source = JobSource(training.job_file or "", dict(training.settings), self._mesh.sizes)
        self._tally = Tally(started_at)
        self._observers: list[Observer] = [self._tally, *observers]
        self._started_at = started_at
        self._stack = stack
        self._has_standbys = len(cluster.coordinators) > 1
        self._slots = self._mesh.size if cluster.workers is None else cluster.workers

    def run(self, signals: Signals) -> TrainResult:
        self._check()
        cluster = self._cluster
        secret = rpc.Secret.read_or_create(cluster.secret_file) if cluster.secret_file else rpc.Secret.generate()
        if self._training.job_file is None:
            self._serve_batches(secret)
        listener = self._stack.enter_context(open_listener(cluster.listen))
        # Both start now, so that their imports and their forking overlap the compiler's work.
        agent = self._start_agent(secret, listener) if self._slots else None
        coordinator = self._stack.enter_context(contextlib.closing(Supervised("coordinator", listener)))
        try:
            candidate, log = self._admit()
        except Interrupted:
            if agent and self._has_standbys:  # Its workers may be training already, under another coordinator.
                _see_out(agent, signals)
            raise
        bundle = candidate.program.bundle
        examples = next((leaf.shape[0] for leaf in bundle.batch if leaf.shape), None)
        self._notify("compiled", plan_hash=bundle.plan_hash, peak_bytes=bundle.peak_bytes, examples_per_step=examples)
        if (latest := log.latest) and latest.step >= self._training.steps and self._slots >= self._mesh.size:
            self._verify(log)
            self._note(f"Nothing is left to do: step {latest.step} is committed, and --steps is the total.")
            append_lines(self._run_dir, encode_event("resume", {"step": latest.step, "generation": log.generation}))
            return self._result(candidate, Outcome(latest.step, latest.digest), None)
        tail = EventTail(self._run_dir, from_end=True)
        coordinator.begin(self._coordinator_setup(candidate, secret))
        outcome = self._watch(coordinator, agent, signals, tail)
        if outcome.error:
            if self._tally.damaged:
                log.refresh()
                self._verify(log)  # Names every lost shard, where a worker knows only of its own.
            raise MeshcutError(outcome.error)
        # A standby hears that the leader was stopped, and must not look as if the run were done.
        is_unfinished = outcome.committed_step is None or outcome.committed_step < self._training.steps
        return self._result(candidate, outcome, signals.received or (signal.SIGTERM.value if is_unfinished else None))

    def _check(self) -> None:
        cluster = self._cluster
        check_engine(self._training.engine)
        if os.path.exists(self._run_dir) and not os.path.isdir(self._run_dir):
            raise BadInput(f"{self._run_dir} is not a directory. Choose another --run-dir.")
        if not self._has_standbys:
            store.refuse_if_live(self._run_dir)
        if cluster.coordinators and cluster.listen not in cluster.coordinators:
            raise BadInput(f"--listen {cluster.listen} is not among --coordinators. Write it as it is there.")
        if (self._slots < self._mesh.size or self._has_standbys) and not (cluster.secret_file and cluster.listen.port):
            raise BadInput("For other machines to join, give --listen HOST:PORT and --secret-file FILE.")
        if self._training.from_step is not None and self._has_standbys:
            raise BadInput("A standby that restarted would go back again. Use --from-step with one coordinator.")

    def _serve_batches(self, secret: rpc.Secret) -> None:
        from meshcut.frontend import Job
        from meshcut.runtime.input.remote_job import serve_batches

        if self._slots < self._mesh.size or self._has_standbys:
            raise BadInput("Other machines cannot build a job that exists only here. Put it in a file, and name that.")
        address = self._stack.enter_context(serve_batches(Job.like(self._training.job, self._mesh.sizes), secret))
        self._source = msgspec.structs.replace(self._source, served_at=address)

    def _start_agent(self, secret: rpc.Secret, listener: socket.socket) -> Supervised:
        cluster = self._cluster
        addresses = cluster.coordinators or (rpc.Address(cluster.listen.host, listener.getsockname()[1]),)
        setup = _agent_setup(self._run_dir, cluster, secret, addresses, self._slots)
        agent = self._stack.enter_context(contextlib.closing(Supervised("agent")))
        agent.begin(msgspec.structs.replace(setup, engine=self._training.engine, likely_job=self._source))
        return agent

    def _admit(self) -> tuple["Candidate", store.CommitLog]:
        from meshcut.runtime.launch import resume_check

        candidate = resume_check.prepare(self._training, self._cluster, self._source, self._note)
        self._stack.enter_context(store.lock_run(self._run_dir, shared=self._has_standbys))
        while (log := resume_check.admit(self._training, self._cluster, candidate)) is None:
            candidate = resume_check.prepare(self._training, self._cluster, self._source, self._note)
        if changes := "; ".join(candidate.job_changes):
            self._note(f"The job has changed since the run's last command: {changes}.")
            append_lines(self._run_dir, encode_event("job_changed", {"reason": changes}))
        return candidate, log

    def _coordinator_setup(self, candidate: "Candidate", secret: rpc.Secret) -> CoordinatorSetup:
        training, cluster, bundle, policy = self._training, self._cluster, candidate.program.bundle, candidate.policy
        config = CoordinatorConfig(
            program=candidate.program.id,
            rank_order=tuple(bundle.target.placement(bundle.mesh)),
            last_step=training.steps,
            commit_every=policy.commit_every,
            copies=policy.copies if cluster.etcd else None,
            index=cluster.coordinators.index(cluster.listen) if cluster.coordinators else 0,
            num_coordinators=max(len(cluster.coordinators), 1),
            stall_limit_s=policy.stall_limit_s,
            stops_on_nan=policy.on_nan == "stop",
            machine=cluster.machine,
        )
        others = tuple(address for address in cluster.coordinators if address != cluster.listen)
        program = msgspec.msgpack.encode(candidate.program)
        return CoordinatorSetup(
            config,
            program,
            secret,
            cluster.machine,
            self._run_dir,
            policy.keep,
            cluster.etcd,
            others,
            self._timeline_path(bundle),
        )

    def _timeline_path(self, bundle: Bundle) -> str | None:
        """Where coordinators put what workers record. It is read and delivered as the run ends."""
        if (tracing := self._training.tracing) is None:
            return None
        file = self._stack.enter_context(contextlib.closing(MemoryFile("timeline")))
        self._stack.callback(lambda: tracing.deliver(read_timeline(file.path, bundle)))
        return file.path

    def _watch(self, coordinator: Supervised, agent: Supervised | None, signals: Signals, tail: EventTail) -> Outcome:
        children = [coordinator, *([agent] if agent else [])]
        try:
            for _ in supervise(children, signals, Timing()):
                self._pass_on(tail)
                if agent and agent.done and agent.done.error:
                    _raise_if_failed(agent.done)
                if agent and agent.done and agent.done.outcome:
                    coordinator.wait(5.0)  # For the last events.
                    return agent.done.outcome
                if coordinator.done:
                    outcome = coordinator.done.outcome or Outcome(error=coordinator.done.error)
                    # A standby that is stopped has no outcome, and its workers may be needed for a last commit.
                    if outcome != Outcome() or agent is None or agent.done:
                        return outcome
            raise AssertionError("supervision never ends by itself")
        finally:
            self._pass_on(tail)

    def _pass_on(self, tail: EventTail) -> None:
        for event in decode_events(tail.read()):
            # A standby with its own disk is also sent the history from before it started.
            if not self._has_standbys or event["time"] >= self._started_at:
                for observer in self._observers:
                    observer(event)

    def _note(self, text: str) -> None:
        self._notify("note", text=text)

    def _notify(self, event: str, **fields: object) -> None:
        for observer in self._observers:
            observer({"time": time.time(), "event": event, **fields})

    def _verify(self, log: store.CommitLog) -> None:
        from meshcut.runtime.launch.resume_check import verify

        if (checkpoint := log.checkpoint()) and not self._cluster.etcd:
            verify(self._run_dir, checkpoint)

    def _result(self, candidate: "Candidate", outcome: Outcome, stopped_by: int | None) -> TrainResult:
        bundle = candidate.program.bundle
        return TrainResult(
            fits=True,
            mesh=bundle.mesh.sizes,
            plan_hash=bundle.plan_hash,
            peak_bytes=bundle.peak_bytes,
            process_bytes=bundle.process_bytes,
            sent_bytes=bundle.sent_bytes,
            collectives=bundle.collectives,
            predicted_step_s=bundle.predicted_step_s,
            committed_step=outcome.committed_step,
            state_digest=outcome.state_digest,
            metrics=self._tally.metrics,
            measured_sent_bytes=outcome.measured_sent_bytes,
            measured_process_bytes=outcome.measured_process_bytes,
            failures=self._tally.failures,
            stopped_by=stopped_by,
            **self._tally.step_times(),
        )


def _agent_setup(
    run_dir: str | Path, cluster: Cluster, secret: rpc.Secret, coordinators: tuple[rpc.Address, ...], slots: int
) -> AgentSetup:
    run_dir = os.path.abspath(run_dir)
    return AgentSetup(coordinators, secret, cluster.machine, slots, run_dir, host=cluster.host, ports=cluster.ports)


def _see_out(agent: Supervised, signals: Signals) -> Done:
    return next(agent.done for _ in supervise([agent], signals, Timing()) if agent.done)


def _raise_if_failed(done: Done) -> None:
    if message := done.error or (done.outcome and done.outcome.error):
        raise (BadInput if done.exit_code == BadInput.exit_code else MeshcutError)(message)
