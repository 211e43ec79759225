"""Decides when an agent that was told to stop hands its copies over, and when it gives up on that.

     0 s   SIGTERM; the leader has the work so far committed, and then releases the machine from the mesh
     1 s   the leader names the heirs, but they are in too few failure domains, so the agent says that it waits
    20 s   a new agent joins, and the leader names the heirs again
    22 s   every shard has its copies among them, and the agent leaves

With no such agent it would have left at 61 s, saying that its disk must be kept. Copying that is under way is never cut
short, however long it takes. When the whole run is stopping no machine will join, so the agent does not wait for one.
"""

from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol import messages as m
from meshcut.runtime.protocol.wait_notice import PATIENCE_S

RETRY_S = 1.0


class Departure:
    """One agent's hand-over. It appends its requests and its news to the agent's `effects`."""

    def __init__(self, machine: str, effects: list[s.Effect]) -> None:
        self.heirs: m.Heirs | None = None
        """The machines that the present leader has named."""
        self.twin = ""
        """A machine that stays and uses this one's directory, so that later commits may be put there."""
        self.is_over = False
        """Whether the copies have been handed over, or the agent has given up."""
        self._machine, self._effects = machine, effects
        self._began_at: float | None = None
        self._waits_since = float("inf")
        self._attempt = 0
        self._attempted: tuple[int | None, m.Heirs | None] | None = None
        """The leader and the heirs of the last attempt."""
        self._retry_at: float | None = 0.0
        """It is None while an attempt is under way."""
        self._problem = "the leader has named no machine to take its copies"
        self._said: set[str] = set()

    @property
    def has_begun(self) -> bool:
        """Whether it counts on getting no new copies, and so may say at any time that its disk is not needed."""
        return self._began_at is not None

    def awaits_leader(self, now: float) -> None:
        """Counts a wait for the next leader towards the time that the whole hand-over may wait."""
        self._waits_since = min(self._waits_since, now)

    def put_off(self, now: float) -> bool:
        """Returns whether the first attempt has yet to begin. If so, the time until now does not count as waited."""
        if self._attempt or self.is_over:
            return False
        self._began_at = now
        return True

    def advance(self, now: float, leader: int | None, wait_s: float, is_disk_stuck: bool) -> None:
        """Starts an attempt if one is due, or gives up. Call it once no commit can put new copies on this machine."""
        if self.is_over:
            return
        if self._began_at is None:
            self._began_at = now
        awaits_heirs = leader is not None and self.heirs is None
        is_late = now - min(self._began_at, self._waits_since) >= max(wait_s, RETRY_S * awaits_heirs)
        is_new = self._attempted != (leader, self.heirs)
        is_due = self._retry_at is not None and now >= self._retry_at and not is_late
        if (is_new or is_due) and not awaits_heirs:
            self._attempt, self._attempted, self._retry_at = self._attempt + 1, (leader, self.heirs), None
            self._effects.append(s.HandOver(self._attempt, self.heirs.placement if self.heirs else None, leader or 0))
        elif is_late and self._retry_at is None and is_disk_stuck:
            self.give_up("its disk does not answer")
        elif is_late and self._retry_at is not None:
            self.give_up(self._problem)
        elif self._retry_at is None:
            if now - self._began_at >= PATIENCE_S and not self._said:
                self._say_once("is copying its shards to the machines that stay, and leaves when that is done")
        elif self._attempt or now - self._began_at >= PATIENCE_S:
            self._say_once(f"waits up to {wait_s:g} s for a machine that can take its copies", f": {self._problem}")

    def answered(self, now: float, answer: s.HandedOver) -> None:
        """Takes the result of an attempt, unless a later one has replaced it."""
        if answer.attempt != self._attempt or self.is_over:
            return
        self._retry_at, self._problem = now + RETRY_S, answer.problem
        if self.twin not in ("", self._machine):
            self.give_up(f"{self.twin} uses the same directory")
        elif not answer.problem and answer.etcd_dir:
            self.is_over = True
            news = f"a member of etcd has its data in {answer.etcd_dir}. Replace that member first"
            self._say("left", f"has handed over its copies, but its disk must be kept: {news}", keep_disk=True)
        elif not answer.problem:
            self.is_over = True
            self._say("left", "has handed over its copies, and its disk is no longer needed", keep_disk=False)

    def give_up(self, reason: str) -> None:
        """Ends the hand-over unfinished, unless it is over."""
        if not self.is_over:
            self.is_over = True
            self._say("left", f"leaves with copies that are needed, so its disk must be kept: {reason}", keep_disk=True)

    def _say_once(self, news: str, detail: str = "") -> None:
        if news not in self._said:
            self._said.add(news)
            self._say("handing_over", news + detail)

    def _say(self, event: str, news: str, **fields: object) -> None:
        self._effects.append(s.Record(event, {"host": self._machine, "reason": f"{self._machine} {news}", **fields}))
