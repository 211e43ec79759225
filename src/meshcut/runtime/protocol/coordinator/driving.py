"""The leader's part in a run that a caller drives (see calls.py): it follows the caller's wishes, and reports to it."""

from collections.abc import Iterator

from meshcut.runtime.protocol.calls import Standing, ToCaller, Wishes
from meshcut.runtime.protocol.coordinator.commits import Commits
from meshcut.runtime.protocol.coordinator.config import CoordinatorConfig
from meshcut.runtime.protocol.coordinator.decisions import Abort, Decision, EndAfter, Tell
from meshcut.runtime.protocol.coordinator.generation import GenerationState
from meshcut.runtime.protocol.coordinator.keeping import Keeping
from meshcut.runtime.protocol.events import Effect


class Driving:
    """The leader's policy towards its caller. It does nothing in a run that has none."""

    def __init__(self, commits: Commits, keeping: Keeping, effects: list[Effect]) -> None:
        self.wishes: Wishes | None = None
        self._commits, self._keeping, self._effects = commits, keeping, effects
        self._reported: Standing | None = None
        self._saves_tried = self._saves_confirmed = 0
        self._lacks_machines = False
        self._doubted: tuple[int, int] | None = None
        """The generation and the wishes that have last cast doubt on the commit."""
        self._failed_save: tuple[int, str] | None = None

    def review(
        self, config: CoordinatorConfig, state: GenerationState | None, is_stopping: bool, lacks_machines: bool
    ) -> Iterator[Decision]:
        """Acts on the wishes. `state` is the generation that is running, if one is."""
        if not (wishes := self.wishes):
            return
        self._keeping.heard, self._lacks_machines = wishes.heard, lacks_machines
        if wishes.last_step < config.last_step:
            yield EndAfter(wishes.last_step)
        if state and wishes.save is not None:
            self._doubt_once(state, wishes)
        if wishes.save is not None and wishes.save == self._commits.step:
            if state.confirming.allows(restarts=False) if state else lacks_machines:  # Nobody could mend it then.
                self._saves_confirmed = wishes.saves_asked
            elif state and state.confirming.has_given_up:
                self._failed_save = wishes.saves_asked, state.confirming.error
        if not state:
            return
        window = state.window
        window.last_step = min(window.last_step, wishes.last_step)
        state.may_commit_until = window.run_until if is_stopping else wishes.heard
        if state.healing_fault and wishes.save == self._commits.step and not self._commits.is_reported:
            yield Abort(state.healing_fault)  # The caller waits for these copies, and no save will try them again.
            return
        if state.grant_call():
            yield Tell.WORKING
        if wishes.save == window.run_until != self._commits.step and wishes.save not in window.saves:
            if window.abandoned != wishes.save or window.may_try_again or self._saves_tried < wishes.saves_asked:
                self._saves_tried = wishes.saves_asked
                window.save_soon()
                yield Tell.WORKING
            else:
                self._failed_save = wishes.saves_asked, state.save_error

    def _doubt_once(self, state: GenerationState, wishes: Wishes) -> None:
        if (asked := (state.generation, wishes.saves_asked)) != self._doubted:
            self._doubted = asked
            state.confirming.doubt(awaits_restore=True)

    def report(self, config: CoordinatorConfig, state: GenerationState | None, is_storage_stuck: bool) -> None:
        """Tells the caller where the run stands, if that has changed."""
        if not self.wishes or not (log := self._commits.log):
            return
        first_step = config.parent.step if config.parent else 0
        standing = Standing(
            generation=state.generation if state else 0,
            workers=len(config.rank_order),
            finished=state.reported if state else first_step if log.step is None else log.step,
            committed=log.step if self._commits.is_reported else None,
            digest=log.digest,
            awaited_step=next(iter(state.window.saves), None) if state else None,
            saves_confirmed=self._saves_confirmed,
            failed_save=self._failed_save,
            is_storage_stuck=is_storage_stuck,
            lacks_machines=self._lacks_machines and not state,
            kept_step=self._keeping.kept.save.step if self._keeping.kept else None,
        )
        if standing != self._reported:
            self._reported = standing
            self._effects.append(ToCaller(standing))
