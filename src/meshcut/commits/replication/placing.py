"""Gets one shard its copies: from its partners, or from stand-ins where a partner refuses or is slow.

A sender cannot tell a slow partner from its own slow link. So when copies are far slower than they have been, it tries
one of them on a stand-in too, and compares the rates. If the partner is the slow one, every shard that it has yet to
take is repeated, on several stand-ins. A partner that is overtaken takes its copy once it has sent its own shards, if
that is before the next save. It would otherwise have to fetch it in the next recovery (journal/copies-give-way.md).
"""

import asyncio
import contextlib
import itertools
import math
import time
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator

from msgspec.structs import replace

from meshcut import rpc
from meshcut.commits.failures import BadCopy
from meshcut.commits.records import Machine, Placement
from meshcut.commits.replication.streams import BATCH_BYTES, MIN_STREAM_BYTES
from meshcut.commits.shards import peers
from meshcut.commits.shards.peers import Done, Pull, Working

STAND_INS = 3
"""This many other machines are asked for a copy that a partner refuses. If they all do, so would the rest."""
JUDGE_EVERY_S, TRIAL_S, LOOK_EVERY_S = 2.0, 2.5, 0.1
SUSPECT_SHARE, FIRST_PAUSE_S = 0.5, 5.0
"""Copies get a trial if they have less than this share of their best rate, or have lasted for this long. The pause
doubles after each trial, and is at once longer if the stand-in took next to nothing, since trials take the link too."""
LONG_PAUSE_S = 120.0
LUMP_BYTES_PER_S = BATCH_BYTES / JUDGE_EVERY_S
"""Progress is reported in batches, so a rate may be this much too low."""
CLEAR_LEAD, CLEAR_GAIN = 1.7, 1.3
"""A partner is slow if a stand-in takes its shard so much faster than it takes each, and both so much more in all."""
PULL_THREADS = 4
"""A machine takes this many shards at a time, which keeps a fast disk busy."""


class Pace:
    """How fast one partner takes this machine's shards."""

    def __init__(self) -> None:
        self.is_slow = False
        """Whether a stand-in has proved faster in this save."""
        self._best = self._rate = 0.0
        self._is_suspect = False
        self._began_at, self._pause_s = 0.0, FIRST_PAUSE_S
        self._tried_at: float | None = None
        self._is_new = True
        """Whether the copies have yet to last long enough to be judged."""
        self._copies, self._bytes, self._since = 0, 0, 0.0

    @contextlib.contextmanager
    def timing(self, clock: Callable[[], float] = time.monotonic) -> Iterator[None]:
        """Counts the block as time in which the partner has a shard to take."""
        if not self._copies:
            self._bytes, self._since, self._is_new = 0, clock(), True
            self._tried_at, self._pause_s = None, FIRST_PAUSE_S
            self._began_at = self._since
        self._copies += 1
        try:
            yield
        finally:
            self._copies -= 1
            if not self._copies and self._is_new:
                self._best = max(self._best, self._bytes / max(clock() - self._since, 1e-6))

    def add(self, count: int) -> None:
        """Notes that the partner has taken more bytes."""
        self._bytes += count

    def begin_trial(self, now: float) -> bool:
        """Returns whether a trial is due. If so no other is, until `end_trial`."""
        if self._is_suspect or now - self._since < JUDGE_EVERY_S:
            return False
        self._rate, self._bytes, self._since = self._bytes / (now - self._since), 0, now
        self._is_new = False
        if self._tried_at is None:
            has_fallen = not self._best or self._rate + LUMP_BYTES_PER_S < SUSPECT_SHARE * self._best
            self._is_suspect = has_fallen or now - self._began_at >= self._pause_s
        elif now - self._tried_at >= self._pause_s:
            self._is_suspect, self._pause_s = True, 2 * self._pause_s
        if not self._is_suspect:
            self._best = max(self._best, self._rate)
        return self._is_suspect

    def end_trial(self, now: float, stand_in_rate: float | None) -> None:
        """Takes the stand-in's rate, if it has given one. If that is no better, this is the best that can be had."""
        meanwhile = self._bytes / max(now - self._since, 1e-6)
        self._is_suspect, self._bytes, self._since, self._tried_at = False, 0, now, now
        if stand_in_rate is not None:
            self._best = max(self._rate, meanwhile, 1.0)
            most = self._best + LUMP_BYTES_PER_S
            if max(stand_in_rate, self._best) <= LUMP_BYTES_PER_S:
                self._pause_s = LONG_PAUSE_S
            has_lead = stand_in_rate > CLEAR_LEAD * most / min(max(self._copies, 1), PULL_THREADS)
            self.is_slow = has_lead and stand_in_rate + meanwhile > CLEAR_GAIN * most


class _Asking:
    """A request to one machine for a copy. The task returns "" once that is made, or else why it is not."""

    def __init__(self, secret: rpc.Secret, machine: Machine, pull: Pull, size: int, pace: Pace) -> None:
        self.machine, self.began_at, self.copied_bytes = machine, time.monotonic(), 0
        self.is_left = False
        self._reports: list[tuple[float, int]] = []
        self._pace = pace
        self.task = asyncio.create_task(self._ask(secret, pull, size))

    @property
    def has_copy(self) -> bool:
        return not self.is_left and self.task.done() and not self.task.result()

    @property
    def bytes_per_s(self) -> float:
        """The rate between its first and its last report, which leaves out the handshakes if it can."""
        (first_at, first_bytes), *later = self._reports or [(time.monotonic(), 0)]
        whole = self.copied_bytes / max((later[0][0] if later else first_at) - self.began_at, 1e-6)
        return max([whole, *((count - first_bytes) / max(at - first_at, LOOK_EVERY_S) for at, count in later)])

    def leave(self) -> None:
        """Calls the copy off, unless it has been made."""
        self.is_left |= self.task.cancel()

    async def _ask(self, secret: rpc.Secret, pull: Pull, size: int) -> str:
        try:
            with self._pace.timing():
                channel = await rpc.connect(self.machine.address, secret, peers.Reply, peers.SILENCE_S)
                with contextlib.closing(channel):
                    channel.send(pull)
                    while isinstance(reply := await asyncio.wait_for(channel.receive(), peers.SILENCE_S), Working):
                        self._note(reply.copied_bytes)
                    peers.expect(reply, Done)
                    self._note(size)
                    return ""
        except (BadCopy, OSError) as problem:
            return f"{self.machine.name}: {str(problem) or 'no answer'}"

    def _note(self, copied_bytes: int) -> None:
        self._pace.add(max(copied_bytes - self.copied_bytes, 0))
        self.copied_bytes = copied_bytes
        if copied_bytes:
            self._reports[1:] = [(time.monotonic(), copied_bytes)]


class Placer:
    """Asks other machines for the copies of the machine `name`."""

    def __init__(self, secret: rpc.Secret, name: str) -> None:
        self.on_slow: Callable[[str], None] = lambda _: None
        """It is given the name of a partner that has proved slow and is waited for, and "" once that is over."""
        self._secret, self._name = secret, name
        self._paces: defaultdict[str, Pace] = defaultdict(Pace)
        self._awaited: list[str] = []
        self._outrun: list[_Asking] = []

    def leave_outrun(self) -> None:
        """Calls off the copies that stand-ins have made first. Their partners get a new trial."""
        while self._outrun:
            self._outrun.pop().task.cancel()
        self._paces = defaultdict(Pace, {name: pace for name, pace in self._paces.items() if not pace.is_slow})

    async def place(self, placement: Placement, pull: Pull, holders: Collection[Machine], size: int = 0) -> str:
        """Gets a shard that `holders` have its other copies, and returns an error message or "" on success.

        A machine that cannot take a copy, because its disk is full for instance, is replaced by the next in the ring.
        Only a large shard, of a known `size`, is ever repeated.
        """
        domains, problems = {machine.domain for machine in holders} - {""}, list[str]()
        turns = itertools.count(pull.rank)
        untried = [one for one in placement.ring(pull.rank) if one.name != self._name and one.domain]

        async def place_one() -> None:
            for _ in range(1 + STAND_INS):
                if (machine := next((one for one in untried if one.domain not in domains), None)) is None:
                    return
                untried.remove(machine)
                taken = {machine.domain}
                domains.update(taken)

                def choose_stand_in(taken: set[str] = taken) -> Machine | None:
                    if not (free := [one for one in untried if one.domain not in domains - taken][:STAND_INS]):
                        return None
                    taken.add((chosen := free[next(turns) % len(free)]).domain)
                    domains.update(taken)
                    return chosen

                first = await self._copy(machine, pull, size, choose_stand_in)
                domains.difference_update(taken - {first.machine.domain} if first.has_copy else taken)
                if first.has_copy:
                    return
                problems.append(first.task.result())

        await asyncio.gather(*(place_one() for _ in range(placement.copies - len(domains))))
        if len(domains) >= placement.copies:
            return ""
        why = "; ".join(problems[:3]) or "no machine is in another"
        found = f"{len(domains)} of {placement.copies} failure domains"
        return f"Shard {pull.rank} of step {pull.save.step} is in {found} ({why})."

    async def _copy(self, partner: Machine, pull: Pull, size: int, choose: Callable[[], Machine | None]) -> _Asking:
        """Returns the request that has made the copy, or else one that has failed."""
        pace, is_large = self._paces[partner.name], size >= MIN_STREAM_BYTES
        own, refusals = _Asking(self._secret, partner, pull, size, pace if is_large else Pace()), 0
        try:
            while is_large and not (await asyncio.wait([own.task], timeout=LOOK_EVERY_S))[0]:
                if not (pace.is_slow or pace.begin_trial(time.monotonic())):
                    continue
                if (stand_in := choose()) is None:
                    pace.end_trial(time.monotonic(), None)
                    break
                repeat = _Asking(self._secret, stand_in, replace(pull, repeated_bytes=size), size, Pace())
                try:
                    await self._race(pace, own, repeat)
                    if repeat.has_copy and not own.has_copy:
                        self._outrun.append(_Asking(self._secret, partner, replace(pull, can_wait=True), size, Pace()))
                    if not own.has_copy and (repeat.has_copy or own.is_left):
                        return repeat
                finally:
                    repeat.task.cancel()
                if repeat.task.done() and (refusals := refusals + 1) == STAND_INS:
                    break
            with self._waiting_for(partner) if pace.is_slow else contextlib.nullcontext():
                await asyncio.wait([own.task])
            return own
        finally:
            own.task.cancel()

    @contextlib.contextmanager
    def _waiting_for(self, slow: Machine) -> Iterator[None]:
        self._awaited.append(slow.name)
        self.on_slow(self._awaited[0])
        try:
            yield
        finally:
            self._awaited.remove(slow.name)
            self.on_slow(self._awaited[0] if self._awaited else "")

    async def _race(self, pace: Pace, own: _Asking, repeat: _Asking) -> None:
        """Returns once either has the copy, the stand-in has failed, or it has proved no faster in its trial."""

        async def run(seconds: float) -> None:
            while (
                not (own.has_copy or repeat.task.done())
                and (left_s := repeat.began_at + seconds - time.monotonic()) > 0
            ):
                if pace.is_slow and repeat.copied_bytes > own.copied_bytes:
                    own.leave()
                pending = [each.task for each in (own, repeat) if not each.task.done()]
                await asyncio.wait(pending, timeout=min(left_s, LOOK_EVERY_S), return_when=asyncio.FIRST_COMPLETED)

        if not pace.is_slow:
            rate = None
            try:
                await run(TRIAL_S)
                if repeat.has_copy or not (repeat.task.done() or own.task.done()):
                    rate = repeat.bytes_per_s
            finally:
                pace.end_trial(time.monotonic(), rate)
        if pace.is_slow:
            await run(math.inf)
