"""Configures this machine's coordinator, and supervises it until the run has an outcome."""

import threading
from concurrent.futures import Future, wait

import msgspec

from meshcut import commits, rpc
from meshcut.backends.executable import Bundle
from meshcut.commits import Storage
from meshcut.runtime.config import CoordinatorSetup, Welcome
from meshcut.runtime.launch.agent import raise_if_failed
from meshcut.runtime.launch.reporter import Reporter
from meshcut.runtime.launch.request import Cluster, Training
from meshcut.runtime.launch.run_record import PreparedRun
from meshcut.runtime.os.supervisor import POLL_S, Interrupted, Signals, Supervised, supervise
from meshcut.runtime.protocol import CoordinatorConfig, Timing
from meshcut.runtime.protocol.coordinator.config import ExpectedLinks
from meshcut.runtime.protocol.messages import Outcome
from meshcut.sharding import ceil_div
from meshcut.support.builds import own_build

LAST_EVENTS_PATIENCE_S = 5.0
"""Once the agent knows the outcome, the coordinator gets this long to write its last events and exit."""


def coordinator_setup(
    training: Training,
    cluster: Cluster,
    prepared: PreparedRun,
    identity: commits.Identity,
    secret: rpc.Secret,
    timeline_path: str | None,
    events_dir: str,
) -> CoordinatorSetup:
    """Returns everything that the coordinator process needs, including the program that it ships to agents."""
    bundle, policy = prepared.program.bundle, prepared.policy
    parent = prepared.program.parent
    storage = cluster.storage(training.run_dir)
    config = CoordinatorConfig(
        program=prepared.program.id,
        rank_order=tuple(bundle.target.placement(bundle.mesh)),
        last_step=training.steps,
        copies=None if storage.is_shared else policy.copies,
        shard_bytes=sum(leaf.block_bytes for leaf in bundle.state),
        needed_bytes=prepared.needed_bytes,
        are_saves_dear=storage.are_saves_dear,
        index=cluster.coordinators.index(cluster.listen) if cluster.coordinators else 0,
        num_coordinators=max(len(cluster.coordinators), 1),
        infers_stalls=bundle.target.accelerator is not None,
        is_on_accelerators=bundle.target.accelerator is not None,
        machine=cluster.machine,
        is_open=bool(cluster.secret_file),
        has_caller=bool(training.caller_port),
        links=_expected_links(bundle, cluster, cluster.storage(training.run_dir)),
        has_stages=bundle.has_stages,
        commit_of_other_data=prepared.commit_of_other_data,
        cursors=prepared.cursors,
        disabled_features=prepared.disabled_features,
        other_steps=prepared.additions.own.recorded if prepared.additions else {},
        recheck=prepared.recheck,
        generation_at_start=prepared.recheck.generation,
        parent=parent.checkpoint.commit if parent else None,
        copies_parent=bool(parent and parent.is_copied),
        plans=tuple(each.plan for each in prepared.plans.scheduled if each.plan),
    )
    extensions = tuple(sorted(bundle.extensions))
    return CoordinatorSetup(
        config.under(policy),
        program=msgspec.msgpack.encode(prepared.program),
        secret=secret,
        machine=cluster.machine,
        run_dir=str(training.run_dir),
        policy=policy,
        etcd=cluster.etcd,
        others=tuple(address for address in cluster.coordinators if address != cluster.listen),
        welcome=Welcome(
            identity, bundle.engine, bundle.numerics, extensions, request=training.request_hash, build=own_build()
        ),
        timeline_path=timeline_path,
        run_key=prepared.run.key,
        events_dir=events_dir,
        caller=cluster.listen._replace(port=training.caller_port) if training.caller_port else None,
        plans=prepared.plans,
    )


def _expected_links(bundle: Bundle, cluster: Cluster, storage: Storage) -> ExpectedLinks | None:
    """Returns what the plan assumes of the links, if `meshcut calibrate` could measure them."""
    target = bundle.target
    if target.accelerator:
        return None
    per_machine = target.devices_per_machine if target.devices_per_machine > 1 else cluster.workers or 1
    command = [
        f"meshcut calibrate links.json --machines {ceil_div(bundle.mesh.size, per_machine)}",
        f"--workers-per-machine {per_machine} --run-dir NEW_DIR --listen {cluster.listen}",
        f"--secret-file {cluster.secret_file}",
        *storage.flags,
    ]
    remedy = f"With agents on the other machines, `{' '.join(command)}` measures them for --links."
    bytes_per_s = target.between.bytes_per_s * target.devices_per_machine
    return ExpectedLinks(bundle.machine_sent_bytes, bytes_per_s, bundle.predicted_step_s, remedy)


def wait_for_outcome(
    coordinator: Supervised,
    agent: Supervised | None,
    signals: Signals,
    reporter: Reporter,
    is_alone: bool,
    has_loop: bool,
) -> Outcome:
    """Supervises both processes and reports their events, until either one learns how the run ended.

    The observers and a job object's `batch` run on the caller's thread, and may be slow. So the supervision has
    a thread of its own. A caller who `has_loop` is not on this thread, and makes those calls elsewhere (see driven.py).
    """
    outcome, is_left = Future[Outcome](), threading.Event()

    def watch() -> None:
        try:
            outcome.set_result(_supervise_until_outcome(coordinator, agent, signals, reporter, is_alone, is_left))
        except BaseException as error:
            outcome.set_exception(error)
        for child in filter(None, (coordinator, agent)):
            child.closed.wait()  # The kernel would kill one that this thread has started, as soon as the thread ended.

    signals.deferred = True
    signals.take_back()
    threading.Thread(target=watch, name="meshcut-supervisor", daemon=True).start()
    try:
        if not has_loop:
            reporter.errands.run_until(outcome, reporter.forward_new_events)
        while not wait([outcome], POLL_S).done:
            reporter.forward_new_events()
    finally:
        is_left.set()
        wait([outcome])
    reporter.forward_new_events()
    return outcome.result()


def _supervise_until_outcome(
    coordinator: Supervised,
    agent: Supervised | None,
    signals: Signals,
    reporter: Reporter,
    is_alone: bool,
    is_left: threading.Event,
) -> Outcome:
    """The agent may learn the outcome first, or alone, when the leader is a coordinator on another machine.

    If it gives up, a run that has been training goes on without it, unless this machine `is_alone`.
    """
    children = [coordinator, *([agent] if agent else [])]
    if agent:
        agent.is_needed = is_alone
    for _ in supervise(children, signals, Timing(), lambda: reporter.furthest_step):
        if is_left.is_set():
            break
        if agent and agent.done and agent.done.error:
            if is_alone or not reporter.is_a_step_recorded():
                raise_if_failed(agent.done)
            reporter.note_later(f"This machine's workers have left the run, which goes on: {agent.done.error}")
            agent = None
        if agent and agent.done and agent.done.outcome:
            coordinator.wait(LAST_EVENTS_PATIENCE_S)
            return agent.done.outcome
        if coordinator.done:
            outcome = coordinator.done.outcome or Outcome(error=coordinator.done.error)
            # A standby that was stopped has an empty outcome, and its workers may be needed for a last commit.
            # After a hand-over the agent is drained, however the coordinator has ended.
            if agent is None or agent.done or (outcome != Outcome() and not signals.hands_over):
                return outcome
    raise Interrupted
