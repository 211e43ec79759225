"""The messages, events and effects of a run that a *caller* drives, such as a loop around `meshcut.open`.

The caller gives one *order* at a time: take a step, or call a function on the state. Its arrays go straight to the
agents, and the results come straight back. The leader grants an order as it grants any step, once every machine has it:

    caller                    agents                   leader
      | -- Order, arguments --> | ------ Status ------> |
      |                         | <-- Assignment, with the grant
      | <-- Order, results ---- | ------ Status ------> |
      | <-------------------- Standing ---------------- |

An order counts only in its generation. After a failure the caller gives any lost steps again, and then whatever it was
waiting for. caller.py, agent/orders.py and coordinator/driving.py make the three sides' decisions.
"""

import msgspec

from meshcut.runtime.protocol.batch_hashes import BatchHashes
from meshcut.runtime.protocol.events import Effect, Event
from meshcut.runtime.protocol.messages import Message

NO_LAST_STEP = 2**62
"""The last step of a run whose caller has not said where it ends."""


class Order(msgspec.Struct, frozen=True, array_like=True):
    """One step or one call, for all the workers of a generation."""

    generation: int
    step: int
    """The step to take, or the one after which to call."""
    call: int = 0
    """A call's number, which grows for as long as the caller lives, or 0 for a step."""
    function: str = "step"
    """It may be an addition (backends/additions.py), which the workers then fetch unless they hold it.

    Or it names leaves of the state, which they return as they are (`parcels.for_leaves`).
    """
    has_arguments: bool = True
    """If not, the machines' loaders make the step's batch."""


class Piece(Message, frozen=True):
    """Some bytes of an order's arguments for one machine, or of that machine's results. They are sent in order.

    Bytes that are sent again after a lost connection may be broken off, once the next order makes them needless.
    """

    order: Order
    data: memoryview
    is_first: bool
    is_last: bool
    hashes: BatchHashes | None = None
    """The last piece of a step's arguments may have these."""


class Attending(Message, frozen=True):
    """An agent's report that it has joined a generation. It is the first message on a connection, and its heartbeat."""

    generation: int
    ranks: tuple[int, ...]


class LargeResults(Message, frozen=True):
    """Results that are too many for pieces. They follow on this connection, in the way of rpc/bulk.py."""

    ranks: tuple[int, ...]
    order: Order
    length: int
    key: bytes


class Wishes(Message, frozen=True):
    """All that the caller asks of the leader. Each message repeats it."""

    heard: int = 0
    """The caller has the results of the steps up to this one. No later one is committed, or they could be lost."""
    save: int | None = None
    """A step to commit now."""
    saves_asked: int = 0
    last_step: int = NO_LAST_STEP


class Standing(Message, frozen=True):
    """The leader's report of where the run stands."""

    generation: int
    """The generation that is running, or 0."""
    workers: int
    finished: int
    """The last step that every worker has finished, or else the one that the next generation goes on from."""
    committed: int | None
    digest: str | None = None
    awaited_step: int | None = None
    """The step of the next commit, if one is due."""
    saves_confirmed: int = 0
    """The latest `Wishes.saves_asked` whose commit has been seen whole since it was asked for."""
    failed_save: tuple[int, str] | None = None
    """The `Wishes.saves_asked` of a commit that has been given up, and why."""
    is_storage_stuck: bool = False
    kept_step: int | None = None
    """The step that is in slots. A recovery commits it only if `Wishes.heard` has reached it."""
    lacks_machines: bool = False
    """Whether no generation runs, and too few machines are there for one."""


class OrderArrived(Event, frozen=True):
    """An order and its arguments are on this machine, where the workers can read them."""

    order: Order
    hashes: BatchHashes | None = None


class Attend(Effect, frozen=True):
    """Tell the caller that this machine has joined a generation, and take only that one's orders from now on."""

    message: Attending


class SendResults(Effect, frozen=True):
    """Send the caller what this machine's workers have written for an order."""

    order: Order


class ToCaller(Effect, frozen=True):
    """Send the leader's report to the caller, now and on any later connection."""

    message: Standing
