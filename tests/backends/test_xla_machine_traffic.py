"""The jax engine counts what leaves a machine from its own collectives, so padding and checksums are included."""

import jax.numpy as jnp
import numpy as np
from jax.sharding import PartitionSpec as P

from meshcut.compiler import Options, compile_function
from meshcut.hardware.target import Target


def test_all_that_a_device_sends_leaves_a_machine_of_one_device():
    bundle = compile_function(jnp.sum, [np.ones(9, np.float32)], {"a": 3}, [P("a")], None, Options(engine="jax")).bundle
    assert bundle.machine_sent_bytes == bundle.sent_bytes


def test_padding_leaves_a_machine_too_and_what_stays_inside_does_not_count():
    def leaving(length, engine, devices_per_machine=2):
        options = Options(engine=engine, target=Target.for_machines(devices_per_machine))
        compiled = compile_function(
            lambda x: x, [np.ones((length, 1000), np.float32)], {"a": 4}, [P("a")], P(), options
        )
        return compiled.bundle.machine_sent_bytes

    assert 0 < leaving(8, "jax") - leaving(8, "native") <= 32
    assert leaving(5, "jax") > leaving(5, "native") + 1000 and leaving(8, "jax", devices_per_machine=4) == 0
