"""A transfer whose send and receive are separate calls, as a pipeline's hops are."""

import jax
import numpy as np

from meshcut.backends.native.transport.ops import TOKEN, Collectives
from meshcut.hardware.target import Target
from meshcut.sharding import Sharding, Transfer, Window
from tests.backends.transport.test_faults import FOUR, PROMISE_S, both_channels, connected, summing, wait_until

STAGES, INSIDE = FOUR.sub_axes
SPLIT = Sharding(((STAGES,), (INSIDE,)))
HOP = Transfer((2, 8), SPLIT, SPLIT, (Window((-1, 0), 1), None))


def caller(function):
    """Returns the work for a rank: calling the function on a block that is filled with the rank's number plus one."""

    def call(rank, transport):
        block = np.full(HOP.source_shape, rank + 1, np.int32)
        return np.asarray(jitted(*jax.device_put((transport.token, block), jax.devices()[rank])))

    (jitted := jax.jit(function)).lower(TOKEN, np.zeros(HOP.source_shape, np.int32))
    return call


@both_channels
def test_a_message_may_wait_for_its_receive_while_later_collectives_are_held_up(per_machine):
    collectives, inside = Collectives(FOUR, Target()), summing((INSIDE,), 4).moves[0].transfer

    def function(token, block):
        token, _ = collectives.half("send", token, [(HOP, block)], (), True)
        token, (total,) = collectives.transfer(token, [(inside, block[0])])
        return 100 * total + collectives.half("receive", token, [(HOP, block)], (), True)[1][0][0]

    call = caller(function)
    with connected(FOUR, per_machine, *collectives.buckets) as ranks:
        started, waiting = [ranks.start(rank, call) for rank in range(3)], ranks.transports[2]
        started[0].result(PROMISE_S)
        wait_until(lambda: waiting.progress().waiting_for == 3)
        enough = waiting.progress().wakeups + 2  # A queue that wakes with nothing to do looks at its unread messages.
        wait_until(lambda: waiting.progress().wakeups >= enough)
        results = [each.result(PROMISE_S) for each in (*started, ranks.start(3, call))]
    assert [each.tolist() for each in results] == [[value] * 4 for value in (300, 300, 701, 702)]


@both_channels
def test_a_receive_refuses_the_message_of_another_hop(per_machine):
    collectives = Collectives(FOUR, Target())

    def function(token, block):
        token, _ = collectives.half("send", token, [(HOP, block.astype(np.float32))], (), True)
        return collectives.half("receive", token, [(HOP, block)], (), True)[1][0]

    call = caller(function)
    with connected(FOUR, per_machine, *collectives.buckets) as ranks:
        ranks.start(0, call)
        assert ranks.start(2, call).exception(PROMISE_S)
        fault = ranks.transports[2].fault()
    assert (fault.kind, fault.suspect) == ("diverged", 0)
