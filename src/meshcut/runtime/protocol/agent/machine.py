"""The agent of one machine. It follows the coordinator with the highest generation, and watches its own workers."""

import msgspec

from meshcut.checkpoint import Save
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol import messages as m
from meshcut.runtime.protocol.agent.process_table import Child, ProcessTable, State
from meshcut.runtime.protocol.agent.progress import MachineProgress
from meshcut.runtime.protocol.messages import Cause, Fault

HAND_OVER_S = 2.0
"""Past the stall limit, the coordinator has this long to bring in a spare before a stuck feeder is restarted."""
MAX_DEATHS_ON_A_BATCH = 3
"""A batch that has killed this many feeders in a row counts as one that raised an error."""
MAX_FRUITLESS_DEATHS = 10
"""Rounds of deaths, with no child getting its job done in between, after which the machine gives up."""


class Agent:
    def __init__(self, name: str, machine: str, slots: int, timing: m.Timing, log_length: int = 0) -> None:
        self._effects: list[s.Effect] = []
        self._crew = ProcessTable(machine, slots, timing, self._effects)
        self._timing = timing
        self._status = m.Status(name, machine, slots)
        self._log_length = log_length
        self._coordinators: set[int] = set()
        self._leader: int | None = None
        self._orders: m.Assignment | None = None
        self._ordered_at = 0.0
        self._lease_until = float("-inf")
        self._program: s.ProgramFetched | None = None
        self._shift: MachineProgress | None = None
        self._permit: m.Lease | None = None
        self._leaving = False
        self._disk_call_s = 0.0
        self._deaths = {role: 0 for role in s.Role}
        self._now = 0.0
        self._ticked_at: float | None = None
        self._heartbeat_at = float("-inf")

    def handle(self, now: float, event: s.Event) -> list[s.Effect]:
        self._now = now
        if self._apply(event):
            self._settle()
        effects, self._effects[:] = list(self._effects), []
        return effects

    @property
    def _running(self) -> MachineProgress | None:
        return self._shift if self._shift and not self._shift.fault else None

    @property
    def _step_deadline_s(self) -> float:
        return self._program.step_deadline_s if self._program else m.STEP_DEADLINE_S

    @property
    def _stall_limit_s(self) -> float:
        return self._orders.stall_limit_s if self._orders else m.STALL_LIMIT_S

    def _apply(self, event: s.Event) -> bool:
        """Whether anything changed that others may need to hear. Most messages from workers change nothing."""
        children = self._crew.children
        match event:
            case s.ChildSaid(child, message) if child in children:
                return self._hear_child(children[child], message)
            case s.Probed(child) if child in children:
                return self._probed(children[child], event)
            case s.ChildStarted(child, pid) if child in children:
                self._crew.started(self._now, children[child], pid)
            case s.ChildExited(child, how) if child in children:
                self._bury(children[child], how)
            case s.CoordinatorSaid(coordinator, m.Assignment() as orders):
                self._obey(coordinator, orders)
            case s.CoordinatorSaid(_, m.Finish() as finish) if finish.generation >= self._status.generation:
                self._effects += [s.ToCoordinator(other, finish) for other in sorted(self._coordinators)]
                self._effects.append(s.Quit(finish))
                return False
            case s.CoordinatorReached(coordinator):
                self._coordinators.add(coordinator)
                self._heartbeat_at = float("-inf")
            case s.CoordinatorLost(coordinator):
                self._coordinators.discard(coordinator)
                if coordinator == self._leader:
                    self._lose_leader("lost the connection to the coordinator")
            case s.ProgramFetched(program) if program != self._crew.program:
                self._abort(Fault(Cause.COORDINATOR, "the coordinator has another program"))
                self._program = event
                self._crew.load(self._now, program)
                # Only the program says that this disk is the agent's to tend.
                if self._orders and self._orders.retained:
                    self._effects.append(s.Collect(self._orders.retained))
            case s.Replicated(save, error, took_s) if self._shift and save.generation == self._shift.generation:
                report = self._shift.copying.pop(save.step)
                cost_s = report.cost_s + took_s  # Copies share the links with training.
                self._shift.saves[save.step] = msgspec.structs.replace(report, error=error, cost_s=cost_s)
                self._copy_oldest(self._shift)
            case s.DiskProbed(call_s):
                self._disk_call_s = call_s
                return False
            case s.Stop():
                self._leaving = True
            case s.Tick():
                self._tick()
        return True

    # The coordinator.

    def _obey(self, coordinator: int, orders: m.Assignment) -> None:
        previous = self._orders
        if previous and (orders.generation, orders.serial) <= (previous.generation, previous.serial):
            return
        if coordinator != self._leader:
            self._lease_until = float("-inf")
            self._heartbeat_at = float("-inf")  # The standbys must hear at once, or the next in line takes over.
        self._orders, self._ordered_at, self._leader = orders, self._now, coordinator
        self._lease_until = max(self._lease_until, orders.lease_until)
        shift = self._running
        if shift and orders.generation == shift.generation and orders.pace:
            shift.set_pace(self._now, orders.pace)
        elif shift:
            self._abort(orders.fault or Fault(Cause.COORDINATOR, "another coordinator has taken over"))
        if orders.program != self._crew.program:
            self._effects.append(s.FetchProgram(coordinator))
        if orders.retained and orders.retained != (previous and previous.retained):
            self._log_length = max(self._log_length, orders.retained.log_length)
            self._effects.append(s.Collect(orders.retained))
        if orders.abandoned and orders.abandoned != (previous and previous.abandoned):
            self._effects.append(s.Discard(orders.abandoned))
        if orders.start and orders.pace and (self._shift is None or self._shift.generation < orders.generation):
            self._join(MachineProgress(self._now, orders.generation, orders.ranks, orders.start, orders.pace))

    def _lose_leader(self, reason: str) -> None:
        self._leader, self._lease_until = None, float("-inf")
        self._heartbeat_at = float("-inf")  # The standbys should hear of it at once.
        self._abort(Fault(Cause.COORDINATOR, reason))

    def _join(self, shift: MachineProgress) -> None:
        self._shift = shift
        if self._crew.endpoints() != {rank: shift.start.endpoints[rank] for rank in shift.ranks}:
            shift.fault = Fault(Cause.CRASH, f"a worker on {self._status.machine} was lost as the generation began")
            return
        self._permit = shift.permit(self._lease_until)
        for rank, child in self._crew.by_rank.items():
            child.enter(self._now, State.RUNNING)
            child.finish(self._now, shift.start.step)
            self._effects.append(s.ToChild(child.id, m.Join(rank, shift.start, self._permit, shift.ranks)))
        if shift.start.checkpoint and shift.start.placement:
            self._effects.append(s.Heal(shift.start.checkpoint))

    def _abort(self, fault: Fault) -> None:
        if self._shift is None:
            return
        shift, limit_s = self._running, min(self._stall_limit_s, self._step_deadline_s)
        if shift and shift.awaits_batch and self._now - shift.moved_at >= limit_s:
            self._restart_feeder(shift)  # Otherwise the next generation's batches would queue behind the stuck one.
        self._shift.fault = m.root_cause(self._shift.fault, fault)
        # A kernel that is running may finish. Past the deadline, only workers that were merely waiting come back.
        due_at = max(self._shift.moved_at + self._step_deadline_s, self._now + self._timing.silence_s)
        for child in self._crew.by_rank.values():
            if child.state is State.RUNNING:
                child.state, child.due_at = State.ABORTING, due_at
                self._effects.append(s.ToChild(child.id, m.Abort(self._shift.generation, fault)))

    # The children.

    def _hear_child(self, child: Child, message: m.FromChild) -> bool:
        shift = self._running
        match message:
            case m.Heartbeat():
                child.beat(self._now, message)
            case m.StepDone(generation, step) if shift and generation == shift.generation:
                child.finish(self._now, step)
                return shift.step_done(self._now, message)
            case m.Saved(generation, own) if shift and generation == shift.generation:
                return self._saved(shift, shift.written(own))
            case m.BatchesReady(generation) if shift and generation == shift.generation:
                self._deaths[child.role] = 0
                return shift.fed(message)
            case m.Failed(generation, fault) if self._shift and generation == self._shift.generation:
                known = self._shift.fault
                if m.root_cause(known, fault) is not known:
                    self._abort(fault)
                    return True
            case m.Ready(endpoint):
                self._deaths[child.role] = 0
                child.endpoint = endpoint
                child.enter(self._now, State.IDLE)
                return all(child.state is State.IDLE for child in self._crew.by_rank.values())
            case m.NeedsRestart():
                self._crew.dismiss(self._now, child, at_once=True)
            case m.CannotLoad(reason, exit_code):
                self._effects.append(s.Quit(error=reason, exit_code=exit_code))
        return False

    def _saved(self, shift: MachineProgress, report: m.SaveReport | None) -> bool:
        if report is None:
            return False
        if report.error or shift.start.placement is None:
            shift.saves[report.step] = report
            return True
        shift.copying[report.step] = report
        if len(shift.copying) == 1:
            self._copy_oldest(shift)
        return False

    def _copy_oldest(self, shift: MachineProgress) -> None:
        """One save at a time. Sharing the links would make the first commit as late as the last."""
        if shift.copying and shift.start.placement and not shift.fault:
            report = next(iter(shift.copying.values()))
            self._effects.append(
                s.Replicate(shift.start.placement, Save(shift.generation, report.step), report.checksums)
            )

    def _probed(self, child: Child, probe: s.Probed) -> bool:
        child.probed(self._now, probe)
        if fault := self._crew.judge(self._now, child):
            self._lost(child, fault)
            self._crew.dismiss(self._now, child)
        return fault is not None

    def _bury(self, child: Child, how: str) -> None:
        reason = f"{child} on {self._status.machine} {how}"
        self._crew.remove(child)
        self._deaths[child.role] += 1
        shift, is_recurring = self._running, self._deaths[child.role] >= MAX_DEATHS_ON_A_BATCH
        if child.role is s.Role.FEEDER and is_recurring and shift and shift.is_making_batch:
            shift.give_up_batch(f"the process that makes it on {self._status.machine} keeps dying, and last {how}.")
        self._lost(child, Fault(Cause.CRASH, reason, child.rank))
        per_round = self._status.slots if child.role is s.Role.WORKER else 1
        if self._deaths[child.role] >= MAX_FRUITLESS_DEATHS * per_round:
            error = f"Processes keep dying as they start. The last: {reason}. See its output above."
            self._effects.append(s.Quit(error=error, exit_code=1))

    def _lost(self, child: Child, fault: Fault) -> None:
        if child.state in (State.RUNNING, State.ABORTING):
            self._abort(fault)
        elif child.role is s.Role.FEEDER and self._shift:
            self._shift.feeder_replaced()  # Batches can be made again, so the workers only wait.

    # Time.

    def _tick(self) -> None:
        if self._ticked_at is not None and (gap := self._now - self._ticked_at) > 2 * self._timing.heartbeat_s:
            self._crew.forgive(self._now, gap - self._timing.heartbeat_s)
        self._ticked_at = self._now
        if self._leader is not None and self._now >= self._lease_until:
            self._lose_leader(f"the lease ran out: {self._status.machine} has had no word from the coordinator")
        self._crew.inspect(self._now)
        if shift := self._running:
            self._watch_progress(shift)

    def _watch_progress(self, shift: MachineProgress) -> None:
        step, stuck_s = shift.finished + 1, self._now - shift.moved_at
        # A new process often cures a stuck loader. The limit doubles, so a batch that is only slow gets done.
        if shift.awaits_batch and stuck_s > self._stall_limit_s * (2 ** (shift.feeder_restarts + 1) - 1) + HAND_OVER_S:
            shift.feeder_restarts += 1
            self._restart_feeder(shift)
        if stuck_s > self._step_deadline_s:
            what = f"the batch of step {step}" if shift.awaits_batch else f"step {step}, or the save before it,"
            self._abort(Fault(Cause.DEADLINE, f"{what} took over {self._step_deadline_s:g} s"))

    def _restart_feeder(self, shift: MachineProgress) -> None:
        if self._crew.feeder:
            self._crew.dismiss(self._now, self._crew.feeder)
            shift.feeder_replaced()

    def _slowdown(self) -> m.Slowdown | None:
        """Returns the worst of the things on this machine that have held up the run for long enough to report."""
        found = [m.Slowdown("the agent has waited for its disk", self._disk_call_s, is_stuck=True)]
        for child in self._crew.children.values():
            found.append(m.Slowdown(f"{child} has waited for its disk", child.disk_call_s, is_stuck=True))
        if shift := self._running:
            idle_s = self._now - shift.moved_at
            if shift.awaits_batch:
                reason = f"the workers have waited for the batch of step {shift.finished + 1}"
                reason += ", whose loader has been restarted," if shift.feeder_restarts else ""
                found.append(m.Slowdown(reason, idle_s, is_stuck=True))
            if (step := shift.awaited_save) is not None:
                what = "copied to other machines" if step in shift.copying else "saved"
                reason = f"the workers have waited for step {step} to be {what}"
                found.append(m.Slowdown(reason, idle_s, is_stuck=False))
        long_enough = (slowdown for slowdown in found if slowdown.lasted_s >= self._timing.slow_s)
        return max(long_enough, key=lambda slowdown: (slowdown.is_stuck, slowdown.lasted_s), default=None)

    # Whatever happened, bring everyone up to date.

    def _settle(self) -> None:
        orders, shift = self._orders, self._running
        if self._leaving and (self._leader is None or (orders and orders.may_leave)):
            self._abort(Fault(Cause.MACHINE, f"the agent on {self._status.machine} was told to stop"))
            self._effects.append(s.Quit())
            return
        # The standby's start-up must not delay a first step or a recovery, and a very short job can do without.
        self._crew.staff(self._now, with_standby=shift is not None and shift.has_settled_in(self._now))
        if orders and not shift and self._now < self._lease_until:  # Without a lease, its ranks may be another's.
            self._crew.assign(orders.ranks, orders.generation)
        if shift:
            self._drive(shift)
        self._report()

    def _drive(self, shift: MachineProgress) -> None:
        if error := shift.starved():
            self._abort(Fault(Cause.ERROR, error))
            return
        feeder, program = self._crew.feeder, self._program
        if feeder and feeder.state is State.IDLE and program:
            feed = shift.order_batches(program.batches_ahead, program.last_step)
            self._effects += [s.ToChild(feeder.id, feed)] if feed else []
        permit, sent = shift.permit(self._lease_until), self._permit
        assert sent is not None
        renewed = permit.lease_until - sent.lease_until >= self._timing.heartbeat_s / 2
        if renewed or permit.run_until > sent.run_until or not set(permit.saves) <= set(sent.saves):
            self._permit = permit
            self._effects += [s.ToChild(child.id, permit) for child in self._crew.by_rank.values()]

    def _report(self) -> None:
        """Standbys hear only heartbeats. The leader also hears of every change."""
        status = self._describe()
        if self._now - self._heartbeat_at >= self._timing.heartbeat_s:
            self._heartbeat_at, listeners = self._now, sorted(self._coordinators)
        elif status != self._status and self._leader is not None:
            listeners = [self._leader]
        else:
            return
        if self._orders:
            all_alive_at = self._orders.sent_at - self._crew.unproven_s(self._ordered_at)
            status = msgspec.structs.replace(status, all_alive_at=all_alive_at, stall=self._stall(self._orders))
        self._status = msgspec.structs.replace(
            status, serial=status.serial + 1, sent_at=self._now, slowdown=self._slowdown()
        )
        self._effects += [s.ToCoordinator(listener, self._status) for listener in listeners]

    def _stall(self, orders: m.Assignment) -> m.Stall | None:
        """Of the earliest step that is open anywhere. No worker needs anything for it from one that is past it."""
        if (shift := self._running) is None:
            return None
        step = shift.pace.finished + 1
        lasted_s, since = self._crew.stall(self._now, step)
        return m.Stall(step, lasted_s, orders.sent_at + since - self._ordered_at)

    def _describe(self) -> m.Status:
        status = msgspec.structs.replace(
            self._status,
            program=self._crew.program,
            copy_address=self._program.copy_address if self._program else None,
            generation=self._orders.generation if self._orders else 0,
            log_length=self._log_length,
            led=self._leader is not None,
            leaving=self._leaving,
            ranks=self._crew.ranks,
            endpoints={} if self._running else self._crew.endpoints(),
        )
        if (shift := self._shift) is None:
            return status
        return msgspec.structs.replace(
            status,
            joined=shift.generation,
            finished=shift.finished,
            batches_until=shift.batches_until,
            batches_failed=shift.batch_error is not None,
            metrics=tuple(metrics for metrics in shift.metrics if metrics.step <= shift.finished),
            nan_changes={step: changes for step, changes in shift.nan_changes.items() if step <= shift.finished},
            saves=tuple(shift.saves.values()),
            fault=shift.fault,
        )
