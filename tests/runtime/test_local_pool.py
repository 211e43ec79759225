"""`LocalPool` runs compiled functions on real worker processes."""

import threading

import jax.numpy as jnp
import numpy as np
import psutil
import pytest
from jax.sharding import PartitionSpec as P

from meshcut import compiler, runtime
from meshcut.errors import MeshcutError

pytestmark = pytest.mark.processes

X = np.arange(35, dtype=np.int32).reshape(5, 7)


def bundle_for(function, mesh):
    return compiler.compile_function(function, [X], mesh, [P(*mesh)]).bundle


def test_one_set_of_workers_runs_many_bundles_on_many_meshes():
    with runtime.LocalPool(reuses_workers=True) as workers:
        for mesh in ({"a": 2}, {"a": 2, "b": 3}, {"a": 3}):
            workers.load(bundle_for(lambda x: (x @ x.T, jnp.cumsum(x, 0), x.sum()), mesh))
            for x in (X, -X):
                for got, wanted in zip(workers.call([x]), (x @ x.T, x.cumsum(0), x.sum()), strict=True):
                    np.testing.assert_array_equal(got, wanted)
            assert workers.sent_bytes > 0


def test_a_chore_that_fails_while_the_workers_are_busy_spoils_only_that_call():
    bundle, done = bundle_for(jnp.sum, {"a": 2}), []
    with runtime.LocalPool() as workers:
        with pytest.raises(ZeroDivisionError):
            workers.run(bundle, [X], meanwhile=lambda: 1 / 0)
        assert workers.run(bundle, [X], meanwhile=lambda: done.append(True)) == [X.sum()]
    assert done == [True]


def test_a_dead_worker_fails_one_call_and_no_process_is_left():
    before = set(psutil.Process().children(recursive=True))
    with runtime.LocalPool() as workers:
        workers.load(bundle_for(jnp.sum, {"a": 3}))
        started = set(psutil.Process().children(recursive=True)) - before
        family = [process for process in started if "meshcut.runtime.worker.fork_server" in process.cmdline()]
        next(process for process in family if not process.children()).kill()
        with pytest.raises(MeshcutError, match="killed by SIGKILL"):
            workers.call([X])
        assert workers.call([X]) == [X.sum()]
    assert not any(process.is_running() for process in family)


def test_a_dead_fork_server_fails_one_call():
    before = set(psutil.Process().children())
    with runtime.LocalPool() as workers:
        workers.load(bundle_for(jnp.sum, {"a": 2}))
        started = set(psutil.Process().children()) - before
        (server,) = [process for process in started if "meshcut.runtime.worker.fork_server" in process.cmdline()]
        for process in (*server.children(), server):
            process.kill()
        with pytest.raises(MeshcutError, match="Worker"):
            workers.call([X])
        assert workers.call([X]) == [X.sum()]


def test_a_fork_server_that_dies_as_it_is_asked_for_workers_fails_no_call():
    before = set(psutil.Process().children())
    with runtime.LocalPool() as workers:
        workers.load(bundle_for(jnp.max, {"a": 2}))
        started = set(psutil.Process().children()) - before
        (server,) = [process for process in started if "meshcut.runtime.worker.fork_server" in process.cmdline()]
        bundle = bundle_for(jnp.sum, {"a": 2})
        server.suspend()
        threading.Timer(0.5, server.kill).start()
        assert workers.run(bundle, [X]) == [X.sum()]
