"""Keeps the machines that have computed wrongly out of the run, and says which commits they may have touched.

A bar is in the commit log, so it binds later leaders and later commands. No commit is given up because of one.
"""

from collections.abc import Iterable

from meshcut.commits.records import Bar
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol.coordinator.config import CoordinatorConfig
from meshcut.runtime.protocol.coordinator.log_queue import LogWriteQueue
from meshcut.runtime.protocol.coordinator.member import Member
from meshcut.runtime.protocol.coordinator.membership import Membership

MOST_COMMITS_NAMED = 8


class Bars:
    """The leader's bars, and its memory of which machine has worked since when."""

    def __init__(self, membership: Membership, log_queue: LogWriteQueue, effects: list[s.Effect]) -> None:
        self.last_unrepeated = 0
        """The latest step that has been finished after a single run."""
        self._membership, self._log_queue, self._effects = membership, log_queue, effects
        self._worked_after: dict[str, int] = {}
        self._has_seen_all = True
        """Whether every step of the run was finished under this leader."""
        self._unrecorded: dict[Bar, tuple[str, int | None]] = {}
        """For each new bar, its reason, and the step after which commits are in doubt if any are."""
        self._known: set[Bar] = set()
        """The bars that this coordinator has reported, or is about to."""
        self._unreplaced: list[str] = []
        """What is to be said of the machines for which no spare has been found yet."""
        self._recorded_at = 0.0

    def adopt(self, logged: tuple[Bar, ...], config: CoordinatorConfig) -> bool:
        """Takes the log's bars as a generation begins, and returns whether the command lifts any of them."""
        self._membership.set_bars(bars := tuple(bar for bar in logged if bar not in config.lifted_bars))
        self._known -= self._unrecorded.keys()  # Their requests were given up, so `recover` has to ask again.
        self._unrecorded = {bar: each for bar, each in self._unrecorded.items() if bar not in logged}
        for bar in set(logged) - set(bars):
            self._effects.append(s.Record("readmitted", {"host": bar.machine, "step": bar.step}))
        if bars != logged:
            self._log_queue.ask(s.RecordBars(bars))
        self.recover(list(self._membership.members.values()), config)
        return bars != logged

    @property
    def unrecorded(self) -> tuple[Bar, ...]:
        """The bars that the log does not have yet. Agents keep them for the next leader."""
        return tuple(self._unrecorded)

    def recover(self, members: Iterable[Member], config: CoordinatorConfig) -> None:
        """Imposes the bars that an earlier leader had told these agents of, and did not live to record or report."""
        told = dict.fromkeys(bar for member in members for bar in member.status.unrecorded_bars)
        if lost := [bar for bar in told if bar not in (*self._known, *config.lifted_bars)]:
            self._known.update(lost)
            self._unrecorded |= {bar: (f"an earlier leader blamed {bar.machine} in step {bar.step}", 0) for bar in lost}
            self._membership.set_bars(tuple(dict.fromkeys((*self._membership.bars, *lost))))
            self._log_queue.ask(s.RecordBars(self._membership.bars))

    def note_work(self, start: int, has_missed_steps: bool) -> None:
        """Notes that the working machines go on from a step. Any machine may have worked on steps that were missed."""
        if has_missed_steps:
            self._has_seen_all, self.last_unrepeated = False, start
        for member in self._membership.working:
            self._worked_after.setdefault(member.status.machine, start)

    def impose(self, culprits: Iterable[tuple[Member, str]], generation: int, step: int, is_repeatable: bool) -> None:
        """Bars these members, each for its reason, and asks the log to record that."""
        names = [member.status.machine for member in self._membership.members.values()]
        for member, reason in culprits:
            name = member.status.machine
            bar = Bar(name, generation, step, member.status.agent if names.count(name) > 1 else "")
            self._known.add(bar)
            after = self._worked_after[name] if self._has_seen_all else 0
            self._unrecorded[bar] = reason, after if is_repeatable or self.last_unrepeated > after else None
            self._membership.set_bars((*self._membership.bars, bar))
        self._log_queue.ask(s.RecordBars(self._membership.bars))

    def recorded(self, now: float, answer: s.BarsRecorded) -> None:
        """Reports the new bars, now that the log has them and has said which commits it keeps."""
        for bar, (reason, after) in self._unrecorded.items():
            if bar in answer.log.bars:
                touched = [] if after is None else [step for step in answer.commits if step > after]
                clean = max((step for step in answer.commits if step not in touched), default=0)
                text = f"A machine computes wrongly, and is barred: {reason}. {_describe_doubt(touched, clean)}"
                fields = {"host": bar.machine, "step": bar.step, "commits": touched, "text": text}
                self._effects.append(s.Record("barred", fields))
                self._unreplaced.append(text)
        self._unrecorded = {bar: each for bar, each in self._unrecorded.items() if bar not in answer.log.bars}
        self._recorded_at = now

    def lack_of_spare(self, now: float, config: CoordinatorConfig, is_short: bool) -> str | None:
        """Returns the error that ends the run if no machine has come to take the ranks of one that was just barred."""
        if not is_short:
            self._unreplaced = []
        if not self._unreplaced or (config.is_open and now - self._recorded_at < config.timing.silence_s):
            return None
        if config.is_open:
            remedy = "Start an agent on another machine, or mend this one and add --readmit with its name, and run"
        else:
            remedy = "Mend the machine or move to another, and run"
        return "\n".join([*self._unreplaced, f"No spare can take its place. {remedy} the command again to resume."])


def _describe_doubt(touched: list[int], clean: int) -> str:
    """Returns the sentences that say which kept commits a machine has worked on, and how to give them up."""
    if not touched:
        return "No commit holds any unchecked work of that machine."
    steps = ", ".join(map(str, touched)) if len(touched) <= MOST_COMMITS_NAMED else f"{touched[0]} to {touched[-1]}"
    commits = "the commit of step" if len(touched) == 1 else "the commits of steps"
    return (
        f"It may have spoiled {commits} {steps}, which the run keeps. To go back before them, add --from-step {clean}."
    )
