"""Works out the example at which a call of a source begins, from the places that a run has recorded (places.py)."""

import abc
import contextlib
import dataclasses
import functools
import itertools
import math
import mmap
import os
import threading
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextvars import ContextVar
from typing import Any, NamedTuple

import jax
from msgspec.structs import replace

from meshcut import places, rows
from meshcut.errors import BadInput
from meshcut.holdings import held_by
from meshcut.places import HandOver, Key, Offset, Order, Place, Placing

LEAST_PROBED, MOST_PROBED = 64, 1024
"""So many batches are made to learn how a job numbers its calls. A rarer source is taken to go on counting."""
FIRST_BATCHES = range(8)
_MORE_SAMPLES = 4
"""So many further batches must agree that a call just below a batch's own is no random replay."""
_APART = (*range(-8, -16, -1), *range(8, 16), *(sign * each for each in range(7, 0, -1) for sign in (-1, 1)))
"""A call is fixed if another batch makes it too, beside calls that differ. A near one may only overlap, so is last."""
_FURTHEST = 2**63 - 1
"""A job may call a source with a random number of any size, and a commit must be able to hold its place."""

Name = tuple[Key, int]
"""A key, and an `Order.hash`."""

_stage: ContextVar[dict[Name, "Turn"] | None] = ContextVar("stage", default=None)
passing_errors: ContextVar[dict[int, Exception] | None] = ContextVar("passing_errors", default=None)
"""Where probes note such errors, by batch. Whoever then trains in this process must raise them from that batch on."""
_open_stages: dict[object, dict[Name, "Turn"]] = {}
_last_caller = memoryview(mmap.mmap(-1, 8)).cast("q")
"""The process that last called a source. Forked processes share it."""


class Placed(abc.ABC):
    """What a source needs in order to keep its place."""

    batch_size: int
    example_size = 1
    """How much of its order an example takes up."""
    is_sequential = False
    """Whether it can reach a batch only by making those before it."""
    has_given_samples = False
    """Whether it has answered a probe with its first batch, in place of reading on."""
    is_kept = False
    """Whether the job keeps its batches, as a cache does, so that even a probe must be given true ones."""
    _hand_over = HandOver()
    """The last that it was called under. It counts for a thread of the job's that goes on between two batches."""

    @abc.abstractmethod
    def hash_order(self) -> int:
        """Returns a hash that two sources share if they take the same examples in the same order. Runs store it."""

    @abc.abstractmethod
    def describe_order(self) -> Order:
        """Returns what it has in common with any source that can go on where it has stopped."""

    @functools.cached_property
    def order(self) -> Order:
        return self.describe_order()

    @functools.cached_property
    def order_hash(self) -> int:
        return self.hash_order()

    def key(self) -> Key:
        """Returns what tells the source from the job's others, and from itself with another batch size."""
        return self.order_hash, self.batch_size

    @property
    def own_name(self) -> Name:
        return self.key(), self.order.hash

    def calls_a_pass(self) -> float | None:
        """Returns how many calls take each example once, if that is known."""
        examples: int | None = getattr(self, "examples_a_pass", None)
        return None if examples is None else examples / self.batch_size

    def key_in_format_2(self) -> Key:
        return self.key()

    def may_be(self, order: Order) -> bool:
        """Returns whether an order has something in common with its own, although too little to go on from there."""
        return False

    def order_at(self, position: int) -> Order:
        """Returns the order to record with a place."""
        return self.order

    def former_kin(self) -> tuple[int, ...]:
        """Returns what older commits have in place of its `Order.kin`."""
        return ()

    @functools.cached_property
    def kin(self) -> frozenset[int]:
        return frozenset(self.order.kin + self.former_kin())

    def hashes_before_growing(self) -> Iterable[tuple[int, int]]:
        """Yields other lengths of the corpus, each with its `hash_order`, since format 2 stores nothing else."""
        return ()

    def follows(self, order: Order) -> bool:
        """Returns whether it is to go on from an earlier stage of a schedule that had this order."""
        return order.hash == self.order.hash or not self.kin.isdisjoint(order.kin)

    def take_over(self, place: Place) -> int:
        """Returns the example that comes next at a place in its order, or raises BadInput if there is none."""
        passes, within = self._passes_at(place)
        return -(-(passes * self.order.length + min(within, self.order.length or within)) // self.example_size)

    def _passes_at(self, place: Place, length: int = 0) -> tuple[int, int]:
        """Returns the whole passes before a place, and the rest. At the end of one, what has been added comes next."""
        if not (length := place.order.length or length or self.order.length) or not self.order.length:
            return 0, place.position
        passes = max(place.position - 1, 0) // length
        return passes, place.position - passes * length

    def place_call(self, call: int) -> Sequence[int]:
        """Returns the numbers of a call's examples, and notes the call if a run is making it."""
        own, shared, own_stage = places.current(), places.open_to_this_thread(), _stage.get()
        stages = list(_open_stages.values()) if own_stage is None and shared is not None else [own_stage or {}]
        turn = next((each[self.own_name] for each in stages if each and self.own_name in each), Turn(self))
        if isinstance(own_stage, Stage):
            own_stage.called.add(self.order)
            turn = own_stage.shifted.get(self.own_name, turn)
        if turn.is_shifted or turn.fixed or turn.looks_back or turn.is_lazy:
            turn = turn.under(hand_over_in_force())
        is_aside = call in turn.fixed or turn.looks_back
        is_back = bool(own_stage) and call < turn.first_call and turn.begins > 0 and not is_aside
        _last_caller[0], blocks = os.getpid(), [own] if own else shared or []
        if not blocks:
            hand_over = HandOver() if shared is None else self._hand_over
            is_moved = turn.begins or hand_over != HandOver()
            return (turn.offset(hand_over) if is_moved else Offset(0, self.batch_size)).examples(call)
        if any(block.hand_over != blocks[0].hand_over for block in blocks[1:]):
            raise BadInput(
                "A thread calls a source while this process makes batches for two runs, so its place is not known. "
                "Call the source from `batch` itself, or give each run its own process."
            )
        self._hand_over = blocks[0].hand_over
        offset = Offset(*turn.key)
        with contextlib.nullcontext() if blocks[0].calls is None else contextlib.suppress(BadInput):
            offset = turn.offset(self._hand_over)
            if is_back and offset.offset and not (offset.epoch or offset.calls):
                raise BadInput(
                    f"The stage from batch {turn.begins} was moved to go on from its place in the data, and now goes "
                    f"back to call {call}, so it would not take the rows that it names. Give the source only the rows "
                    "to train on, and call it with the batch's number. It repeats them itself."
                )
        is_unproven = isinstance(own_stage, Stage) and own_stage.begins > 0 and self.own_name not in own_stage.proven
        for block in blocks:
            block.reached.append(turn.place(offset, int(call) + 1, block.thread != threading.get_ident(), is_unproven))
            if block.calls is not None:
                block.calls.append((turn, int(call)))
        return offset.examples(call if blocks[0].only_call is None else blocks[0].only_call)


@dataclasses.dataclass(frozen=True, eq=False)
class Turn:
    """A source in one stage of a schedule. Without a schedule, it has one turn for the whole run."""

    source: Placed
    begins: int = 0
    """The batch with which the stage begins."""
    first_call: int = 0
    earlier: "tuple[Calls, int] | None" = None
    """The calls of the last turn that had the same order, and the batch before which that ended."""
    beside: "Turn | None" = None
    """The turn that it stays level with, because their rows may belong together."""
    epochs: Mapping[Name, int] | None = None
    """The `Offset.epoch` of its stage's sources, by their own names. One is added before it makes any difference."""
    is_tied: Callable[[], bool] = lambda: False
    """Returns whether moving it may part it from other rows of its batches."""
    is_shifted: bool = False
    """Whether its stage shifts its calls, so that it counts only for a run that has already moved it."""
    fixed: frozenset[int] = frozenset()
    """Calls that every batch makes beside those that count up, as for a statistic of `source(0)`."""
    looks_back: bool = False
    """Whether a batch makes earlier calls beside that of its own number, as in `source(n // 4)`. Those do not count."""
    is_lazy: bool = False
    """Whether it is first called while lazy rows are loaded."""

    @property
    def key(self) -> Key:
        return _in_stage(self.source.key(), self.begins)

    def under(self, hand_over: HandOver) -> "Turn":
        """Returns the turn that a run uses. A shift stays undone only if the recorded place shows exactly that."""
        if (self.fixed or self.looks_back or self.is_lazy) and self._was_overlooked(hand_over):
            return Turn(self.source)
        with contextlib.suppress(BadInput):
            if not self.is_shifted or ((found := self._recorded(hand_over)) and found == self._new_offset(hand_over)):
                return self
        return Turn(self.source)

    def _was_overlooked(self, hand_over: HandOver) -> bool:
        """Returns whether the run has this stage's calls outside any stage, as an older build recorded them."""
        name = self.source.own_name
        if self.key in hand_over.by_key or (self.key, name[1]) in hand_over.reached_by_name:
            return False
        explained, earlier = self.first_call, self.earlier
        while earlier:
            explained = max(explained, earlier[0].stop if earlier[0].turn.key == name[0] else 0)
            earlier = earlier[0].turn.earlier
        place, offset = hand_over.reached_by_name.get(name), hand_over.by_key.get(name[0])
        return (place.calls if place else offset.offset_from if offset else 0) > explained

    def offset(self, hand_over: HandOver) -> Offset:
        """Returns where its calls begin."""
        offset = self._offset(hand_over)
        epoch = self.epochs.get(self.source.own_name) if self.epochs else None
        return replace(offset, epoch=epoch) if epoch and offset.offset and not offset.calls else offset

    def _offset(self, hand_over: HandOver) -> Offset:
        if found := hand_over.by_key.get(self.key) or self._offset_in_format_2(hand_over) or self._recorded(hand_over):
            return found
        if (offset := self._new_offset(hand_over)).offset and self.is_tied():
            raise parting(self.source, offset)
        return offset

    def _recorded(self, hand_over: HandOver) -> Offset | None:
        """Returns the offset that its recorded place shows. One that has wrapped around shows none."""
        if not self.begins or not (place := hand_over.reached_by_name.get((self.key, self.source.order.hash))):
            return None
        first = place.position // self.source.example_size - (place.calls - self.first_call) * self.key[1]
        if first < 0 or place.position >= _FURTHEST:
            return None
        # An older build gave the place to the lowest call, even to one that is fixed or looks back.
        is_aside = self.looks_back or self.fixed
        back = max(first - self._new_offset(hand_over).position(self.first_call), 0) if is_aside else 0
        return replace(Offset.of(self.key, self.first_call, first), offset_from=self.first_call - back // self.key[1])

    def _new_offset(self, hand_over: HandOver) -> Offset:
        if self.beside:
            level = self.beside.offset(hand_over).position(self.first_call) * self.source.batch_size
            return Offset.of(self.key, self.first_call, level // self.beside.source.batch_size)
        if self.earlier and (self.earlier[1] > hand_over.step or self.earlier[0].turn.key in hand_over.by_key):
            earlier, stop = self.earlier[0].turn.under(hand_over), self.earlier[0].stop
            place: Place | None = earlier.place(earlier.offset(hand_over), stop)
        else:
            place = left_for(self.source, hand_over)
        call = self.first_call if self.begins or not place else place.calls
        return Offset.of(self.key, call, self.source.take_over(place) if place else 0)

    def _offset_in_format_2(self, hand_over: HandOver) -> Offset | None:
        """A stage that began under format 2 may have had no place of its own. It stays where that put it."""
        if not (self.begins and hand_over.offsets):
            return None
        own, stored = self.source.key(), self.source.key_in_format_2()
        found = hand_over.by_key.get(own if own == stored else _in_stage(stored, self.begins))
        return None if not found or found.calls <= self.first_call else found if own == stored else Offset(*own)

    def place(self, offset: Offset, calls: int, is_threaded: bool = False, is_unproven: bool = False) -> Place:
        """Returns its place once it has had the calls before this number."""
        source = self.source
        position = min(int(offset.position(calls) * source.example_size), _FURTHEST)
        order = source.order_at(position)
        if self.earlier and (before := self.earlier[0].turn.source.order.hash) != order.hash:
            order = replace(order, kin=(*order.kin, before))  # That shows which place it has taken over.
        return Place(self.key, order, position, calls, is_threaded, is_unproven)


def parting(source: Placed, offset: Offset) -> BadInput:
    """Returns the refusal to move a source away from other rows of its batches."""
    remedy = "read them through a source too, such as Examples, or compute them in `step` from the batch's number"
    if not offset.position(call := offset.offset_from):
        remedy = f"number the source's calls yourself: source(n - {call}) begins at its first example"
    return BadInput(
        f"The job's {type(source).__name__.strip('_')} is to be moved to its place, but its batches have other rows "
        "that go by the batch's number, and those would not move with it. If they belong together, as images and "
        f"labels do, put them in one dataset. If not, {remedy}."
    )


def _in_stage(key: Key, begins: int) -> Key:
    return (key[0] + begins) % 2**64, int(key[1])


def left_for(source: Placed, hand_over: HandOver) -> Place | None:
    """Returns the place that the run had left in a source's order when the data last changed, if it had been there."""
    if not hand_over.step:
        return None
    order = source.order
    found = [place for place in hand_over.left if place.order.hash == order.hash]
    found = found or [Turn(source).place(each, each.calls) for each in stored_in_format_2(source, hand_over)]
    if found:
        return max(found, key=lambda place: place.position)
    kin = [each for each in hand_over.left if not source.kin.isdisjoint(each.order.kin)]
    if len({each.position for each in kin}) > 1:
        raise BadInput(
            f"The job's {type(source).__name__} resembles several of the run's corpora and is none of them, so its "
            "place is not known. Change one corpus at a time."
        )
    return kin[0] if kin else None


def stored_in_format_2(source: Placed, hand_over: HandOver) -> list[Offset]:
    """Returns the offsets that stand for places in a source's order, from any stage of a schedule."""
    return [
        each for each in hand_over.offsets if each.calls and (each.order - source.key()[0]) % 2**64 <= hand_over.step
    ]


class Stage(dict[Name, Turn]):
    """The turns of a stage of a schedule."""

    def __init__(self, begins: int, turns: Iterable[Turn] = ()) -> None:
        super().__init__({turn.source.own_name: turn for turn in turns})
        self.begins = begins
        self.proven: set[Name] = set()
        """The sources whose places it has seen, or that it numbers itself. The leader checks the calls of others."""
        self.shifted: dict[Name, Turn] = {}
        """The turns that its sources with shifted calls would otherwise have."""
        self.called: set[Order] = set()
        """All that it has ever called in this process, which a probe does not show once it has kept the batches."""


@contextlib.contextmanager
def stage(turns: dict[Name, Turn]) -> Iterator[None]:
    """Runs a block in which sources have these turns, by their own names, on this thread and on the job's."""
    token, _open_stages[block := object()] = _stage.set(turns), turns
    for_rows = rows.surroundings.set(lambda: stage(turns))
    try:
        yield
    finally:
        del _open_stages[block]
        _stage.reset(token)
        rows.surroundings.reset(for_rows)


class Calls(NamedTuple):
    """The numbers with which some batches have called a source, from `first` up to `stop`."""

    turn: Turn
    first: int
    stop: int
    batch: int = 0
    """The first of those batches."""


Probed = dict[Name, Calls]
"""The calls of each turn."""


def hand_over_in_force() -> HandOver:
    """Returns that of the batch which this thread is working for."""
    outer = places.current() or next(iter(places.open_to_this_thread() or ()), None)
    return outer.hand_over if outer else HandOver()


def probe(
    batch: Callable[[int], object],
    numbers: Iterable[int],
    hand_over: HandOver | None = None,
    streams: places.Streams = "sample",
    only_call: int | None = None,
    samples: dict[object, Any] | None = None,
) -> Probed:
    """Makes some batches only to learn what they call, by default under the hand-over that is in force.

    These need not be batches that the job is ever asked for, so an error only ends the batch.
    """
    found, calls, fixed = list[Calls](), list[tuple[Turn, int]](), dict[Name, set[int]]()
    # A source is led if a batch's highest call is its own number. It has so many calls in a row up to that, each time.
    led, looking_back = dict[Name, float](), set[Name]()
    block = Placing(hand_over or hand_over_in_force(), calls, streams=streams, only_call=only_call)
    block.samples = {} if samples is None else samples

    def calls_of(number: int) -> dict[Name, tuple[Turn, set[int]]]:
        calls.clear()
        with contextlib.suppress(Exception):
            made = _noting_errors(batch, number, calls)
            eager = len(calls)
            _load_calling_rows(made)
            calls[eager:] = [(dataclasses.replace(turn, is_lazy=True), call) for turn, call in calls[eager:]]
        by_source: dict[Name, tuple[Turn, set[int]]] = {}
        for turn, call in calls:
            by_source.setdefault((turn.key, turn.source.order.hash), (turn, set()))[1].add(call)
        return by_source

    with places.placing(block), stage({}):
        for number in numbers:
            for name, (turn, made) in calls_of(number).items():
                if len(made) > 1 and name not in fixed and only_call is None and not turn.begins:
                    others = ((at, calls_of(at).get(name)) for each in _APART if (at := number + each) >= 0)
                    at, other = next(((at, x[1]) for at, x in others if x and made != x[1]), (number, set[int]()))
                    fixed[name] = made & other
                    if (max(made), max(other, default=None)) == (number, at):
                        led[name] = min(_in_a_row(made, number), _in_a_row(other, at))
                        for at, more in itertools.islice(others, _MORE_SAMPLES if led[name] > 1 else 0):
                            led[name] = min(led[name], _in_a_row(more[1], at) or 1) if more else led[name]
                is_led = name in led and max(made) == number
                rising = made - (fixed.get(name, turn.fixed) - ({number} if is_led else set()))
                if rising and rising != made:
                    turn, made = dataclasses.replace(turn, fixed=frozenset(made - rising)), rising
                if is_led and (gap := number - min(_in_a_row(made, number), led[name])) >= min(made):
                    made = {each for each in made if each > gap}
                    looking_back.add(name)
                turn = dataclasses.replace(turn, looks_back=True) if name in looking_back else turn
                found.append(Calls(turn, min(made), max(made) + 1, number))
    return _merged(found)


def _in_a_row(calls: set[int], last: int) -> float:
    """Returns how many consecutive calls end with this one. Those that begin with call 0 may have been cut short."""
    return next((count for count in range(last + 1) if last - count not in calls), math.inf)


def _noting_errors(batch: Callable[[int], object], number: int, calls: list[Any]) -> object:
    """Makes a batch for a probe. An error that does not come again may have left a cache half filled, and is noted."""
    try:
        return batch(number)
    except Exception as error:
        block, errors = places.current(), passing_errors.get()
        if errors is None or not block or type(error) is LookupError or block.only_call is not None:
            raise  # The probe may itself have caused it.
        calls.clear()
        made = batch(number)
        errors[number] = error
        return made


def _load_calling_rows(batch: object) -> None:
    """Loads the first row of each lazy leaf of the job's own that refers to a source, since it may call that."""
    for leaf in jax.tree.leaves(batch):
        is_jobs = isinstance(leaf, rows.Rows) and not str(getattr(leaf._row, "__module__", "")).startswith("meshcut.")
        if is_jobs and any(issubclass(type(each), Placed) for each in held_by(leaf._row, Placed, rows.Rows)):
            _ = leaf[:1]


def find_kept_streams(
    batch: Callable[[int], object], numbers: Sequence[int], hand_over: HandOver | None = None
) -> set[Placed]:
    """Sets `is_kept` for each sequential source that these batches call, if a batch that is made again does not.

    It uses true batches, and so prefers the first ones, which cost the least. It returns all sources that it has seen.
    """
    called = {calls.turn.source for calls in probe(batch, numbers, hand_over, "fail").values()}
    seen = set(called)
    for tried in (FIRST_BATCHES, numbers):
        if any(source.is_sequential and not source.is_kept for source in called):
            first, again = (probe(batch, tried, hand_over, "read") for _ in range(2))
            for name, calls in first.items():
                calls.turn.source.is_kept |= name not in again
            called -= {calls.turn.source for calls in first.values()}
    return seen


def survey(
    batch: Callable[[int], object],
    numbers: Sequence[int],
    hand_over: HandOver | None = None,
    expected: Iterable[int] = (),
    rare: Iterable[int] = (),
) -> Probed:
    """Probes ever more of these batches for as long as that finds more sources.

    A mixture, whose batches call different sources, is also searched for each `Order.hash` that is expected. Any
    function is searched for those that may be `rare`.
    """
    count = LEAST_PROBED // 2
    found = probe(batch, sorted(numbers[:count]), hand_over)
    while count < min(len(numbers), MOST_PROBED):
        more = probe(batch, sorted(numbers[count : 2 * count]), hand_over)
        has_grown, found, count = more.keys() - found.keys(), _merged([*found.values(), *more.values()]), 2 * count
        is_lacking = not {order for _, order in found}.issuperset(expected)
        lacks_rare = not {order for _, order in found}.issuperset(rare)
        if not (has_grown or lacks_rare or (is_lacking and len(more) > len(probe(batch, numbers[:1], hand_over)))):
            break
    return found


def _merged(all_calls: Iterable[Calls]) -> Probed:
    found = Probed()
    for calls in all_calls:
        known = found.get(name := (calls.turn.key, calls.turn.source.order.hash), calls)
        numbers = min(known.first, calls.first), max(known.stop, calls.stop), min(known.batch, calls.batch)
        found[name] = Calls(known.turn if known.turn.looks_back else calls.turn, *numbers)
    return found


def is_called_in_a_fork(batch: Callable[[int], object], number: int, hand_over: HandOver) -> bool:
    """Returns whether a batch leaves its last call of a source to a forked process, where it cannot be noted."""
    _last_caller[0] = os.getpid()
    probe(batch, [number], hand_over)
    return _last_caller[0] != os.getpid()


def may_belong_together(one: Calls, other: Calls, if_unknown: bool) -> bool:
    """Returns whether two sources are called alike and take as many calls for a pass, as inputs and labels do."""
    lengths = one.turn.source.calls_a_pass(), other.turn.source.calls_a_pass()
    return one[1:] == other[1:] and (if_unknown if None in lengths else lengths[0] == lengths[1])
