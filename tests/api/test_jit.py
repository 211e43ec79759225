"""`meshcut.jit` on real workers."""

import contextlib
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax.sharding import AbstractMesh
from jax.sharding import PartitionSpec as P

import meshcut


@pytest.mark.processes
def test_pytrees_keys_and_scalars_go_in_and_come_out_as_on_one_device():
    def function(inputs, key, scale):
        key, noise = jax.random.split(key)
        counts = jax.random.randint(noise, (inputs["x"].shape[0], 5), 0, 100)
        return {"y": inputs["x"] @ inputs["w"] * scale + counts, "key": key}

    rng = np.random.default_rng(0)
    shardings = ({"x": P("a"), "w": P("b")}, None, None)
    with meshcut.jit(function, AbstractMesh((3, 2), ("a", "b")), shardings) as partitioned:
        for rows in (7, 2, 7):
            arguments = (
                {"x": rng.integers(0, 9, (rows, 11)), "w": jnp.arange(55).reshape(11, 5)},
                jax.random.key(rows),
                3,
            )
            got, wanted = partitioned(*arguments), function(*arguments)
            np.testing.assert_array_equal(got["y"], wanted["y"])
            assert got["key"] == wanted["key"]


def column_sums(x):
    return x.sum(0)


@pytest.mark.processes
@pytest.mark.parametrize("engine", ["native", "jax"])
def test_threads_share_a_function_from_its_first_call_on(engine):
    traced = []
    function = meshcut.jit(lambda x: traced.append(x.shape) or column_sums(x), {"a": 2}, P("a"), engine=engine)

    def call(number):
        x = np.full((4 + number % 2, 1000), number, np.int32)
        np.testing.assert_array_equal(function(x), column_sums(x))
        if number == 5:
            function.close()

    with function, ThreadPoolExecutor(4) as threads:
        list(threads.map(call, range(12)))
    assert sorted(traced) == [(4, 1000), (5, 1000)]


@pytest.mark.processes
def test_an_interrupted_call_leaves_nothing_behind_for_the_next():
    def count(x, trips):
        return jax.lax.while_loop(lambda carry: carry[1] != trips, lambda c: (c[0] + 1, c[1] + 2), (x, 0))[0]

    def interrupt(*_):
        if is_armed:
            raise KeyboardInterrupt

    small, large, is_armed = np.arange(4, dtype=np.int32), np.arange(6, dtype=np.int32), False
    earlier = signal.signal(signal.SIGUSR1, interrupt)
    with meshcut.jit(count, {"a": 2}, (P("a"), None)) as function:
        function.plan(large, 1)
        for delay_s in (0.001, 0.01, 0.04, 0.5):  # While workers start, load and compute.
            np.testing.assert_array_equal(function(small, 6), small + 3)
            with repeatedly_signalled(signal.SIGUSR1, delay_s):
                try:
                    is_armed = True
                    function(large, 1)  # An odd number is never reached.
                except KeyboardInterrupt:
                    is_armed = False
            assert not is_armed
        np.testing.assert_array_equal(function(large, 2), large + 1)
    signal.signal(signal.SIGUSR1, earlier)


@contextlib.contextmanager
def repeatedly_signalled(number, delay_s):
    """Python drops an exception that a handler raises during garbage collection, so one signal may not be enough."""
    is_over, target = threading.Event(), threading.get_ident()

    def send():
        wait_s = delay_s
        while not is_over.wait(wait_s):
            signal.pthread_kill(target, number)
            wait_s = 3

    (sender := threading.Thread(target=send)).start()
    try:
        yield
    finally:
        is_over.set()
        sender.join()


@pytest.mark.processes
def test_static_and_keyword_arguments_on_workers():
    def scale(x, factor, shift=0):
        return x * factor + shift

    x = np.arange(4, dtype=np.int32)
    with meshcut.jit(scale, {"a": 2}, static_argnames="factor") as function:
        for args, kwargs in [((x, 1), {}), ((x, 1.0), {}), ((x,), {"shift": x, "factor": 2})]:
            wanted = jax.jit(scale, static_argnames="factor")(*args, **kwargs)
            np.testing.assert_array_equal(function(*args, **kwargs), wanted, strict=True)
        with pytest.raises(meshcut.BadInput, match="Transform it first"):
            jax.vmap(lambda x: function(x, 1))(x)


FORKING = """
import os, numpy as np, meshcut
x = np.arange(4, dtype=np.int32)
negate = meshcut.jit(lambda x: -x, {"a": 2})
assert (negate(x) == -x).all()
for is_used in (False, True):
    if not (child := os.fork()):
        is_wrong = is_used and not (negate(x + 1) == -x - 1).all()
        negate.close()
        os._exit(int(is_wrong))  # JAX itself crashes if a forked child shuts Python down.
    assert (negate(x + 2) == -x - 2).all()
    assert os.waitpid(child, 0)[1] == 0
    assert (negate(x + 3) == -x - 3).all()
"""


@pytest.mark.processes
def test_a_forked_child_neither_uses_nor_ends_its_parents_workers():
    subprocess.run([sys.executable, "-c", FORKING], check=True, timeout=300)


def test_constrain_does_nothing_on_one_device_under_any_transformation():
    def function(x):
        return jnp.sin(meshcut.constrain(x, P("anything"))).sum()

    x = jnp.arange(6.0).reshape(2, 3)
    np.testing.assert_allclose(jax.jit(jax.vmap(jax.grad(function)))(x), jnp.cos(x), rtol=1e-6)
