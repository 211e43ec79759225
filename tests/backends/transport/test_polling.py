"""In a run that spans hosts, a worker with its own core polls while it waits."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor

import jax
import numpy as np
import pytest
from msgspec.structs import replace

from meshcut.backends.native import device
from meshcut.backends.native.transport.ops import TOKEN, Collectives
from meshcut.backends.native.transport.transport import Tuning
from meshcut.hardware.target import Target
from tests.backends.transport.test_faults import PAIR, PROMISE_S, summing, wait_until
from tests.support.ranks import Ranks

pytestmark = pytest.mark.processes


def sum_and_abort(table_path, in_background):
    jax.config.update("jax_num_cpu_devices", 2)
    bucket, ones, collectives = summing(PAIR.sub_axes, 4), np.ones(4, np.int32), Collectives(PAIR, Target())

    @jax.jit
    def awaited(token, block):
        return collectives.finish(*collectives.begin(token, [(bucket.moves[0].transfer, block)]))[1]

    def add(rank, transport):
        if in_background:
            return jax.device_get(awaited(*jax.device_put((transport.token, ones), jax.devices()[rank])))
        return transport.transfer(bucket, [ones])

    awaited.lower(TOKEN, ones)
    with Ranks(PAIR, 1, tuning=Tuning(stay_awake_s=100 * PROMISE_S)) as ranks:
        device.share_cores(table_path, waiting := ranks.transports[0])
        ranks.addresses[1] = replace(ranks.addresses[1], kernel="another")
        ranks.load(collectives.buckets if in_background else [bucket])
        ranks.connect()

        def start(rank):
            started = ranks.start(rank, add)
            wait_until(lambda: rank or waiting.progress().waiting_for == 1)
            return started

        sums = [each.result(PROMISE_S)[0].tolist() for each in (start(0), start(1))]
        alone = start(0)
        waiting.abort("enough")
        return sums, "enough" in str(alone.exception(PROMISE_S)), waiting.fault().reason


@pytest.mark.parametrize("in_background", [False, True])
def test_a_wait_that_polls_is_ended_by_its_message_and_by_an_abort(tmp_path, in_background):
    (table := tmp_path / "cores").touch()
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:  # A process shares its cores for good.
        assert pool.submit(sum_and_abort, str(table), in_background).result() == ([[2] * 4] * 2, True, "enough")
