"""The one place that imports JAX's private modules, so that a JAX upgrade has one file to check."""

import inspect
import logging
import os
from collections.abc import Mapping
from functools import cache, partial
from typing import Any

import jax
import numpy as np
from jax._src import config
from jax._src.core import internal_mutable_array_effect
from jax._src.interpreters import mlir
from jax._src.interpreters.partial_eval import lower_jaxpr2
from jax._src.lax import lax as lax_core
from jax._src.lax.scaled_dot import _scaled_dot_impl
from jax._src.lib import _jax, lapack, xla_client
from jax._src.random import core as random_core
from jax._src.random import philox4x32, prng
from jax._src.random import threefry2x32 as threefry
from jax._src.state.discharge import discharge_state
from jax.extend.core import ClosedJaxpr, Jaxpr, JaxprEqn
from jax.sharding import AbstractMesh, AxisType

logger = logging.getLogger(__name__)

OLDEST_TESTED, NEWEST_TESTED = (0, 10, 2), (0, 12, 2)
"""The releases in constraints.txt and constraints-newest.txt. Those in between are supported too."""


@cache
def warn_if_untested(version: tuple[int, ...] = jax.__version_info__) -> None:
    """Logs a warning, once in a process, if the installed JAX is outside the range that the tests cover."""
    if not OLDEST_TESTED <= version[:3] <= NEWEST_TESTED:
        installed, oldest, newest = (".".join(map(str, each)) for each in (version, OLDEST_TESTED, NEWEST_TESTED))
        logger.warning(
            f"Meshcut is tested with JAX {oldest} to {newest}, and this is JAX {installed}. "
            f"Run `meshcut check` on your job before you trust it, or install 'jax>={oldest},<={newest}'."
        )


dense_ragged_dot = lax_core._ragged_dot_general_impl
scaled_dot = _scaled_dot_impl
sorts_before = lax_core._sort_lt_comparator
gamma_one = random_core._gamma_one
iota_2x32_shape = prng.iota_2x32_shape
philox4x32_p = philox4x32.philox4x32_p
unrolled_threefry = partial(threefry._threefry2x32_lowering, use_rolled_loops=False)


class CpuRuntime:
    """A client of our own, below `jax.jit`: calls return only when finished, whatever the process's JAX settings."""

    def __init__(self, **distributed: Any) -> None:
        self._client: Any = xla_client.make_cpu_client(asynchronous=False, num_devices=1, **distributed)
        self._device = self._client.local_devices()[0]  # type: ignore[attr-defined]
        self._sharding = jax.sharding.SingleDeviceSharding(self._device)

    def load(self, code: bytes) -> xla_client.LoadedExecutable:
        return self._client.deserialize_executable(code, [self._device])

    @staticmethod
    def load_lapack() -> None:
        """JAX does this while it lowers, which a worker never does."""
        lapack._lapack.initialize()

    def put(self, array: np.ndarray, copy: bool = True) -> jax.Array:
        """Without `copy`, an aligned array is used in place, and must never change."""
        aval = jax.core.ShapedArray(array.shape, array.dtype)
        kinds = xla_client.HostBufferSemantics
        semantics = kinds.IMMUTABLE_ONLY_DURING_CALL if copy else kinds.ZERO_COPY
        return xla_client.batched_device_put(
            aval, self._sharding, [array], [self._device], host_buffer_semantics=semantics, enable_x64=True
        )

    @staticmethod
    def execute(executable: xla_client.LoadedExecutable, arguments: list[jax.Array]) -> list[jax.Array]:
        results = executable.execute_sharded(arguments).disassemble_into_single_device_arrays()
        return [result.block_until_ready() for (result,) in results]

    @staticmethod
    def view(array: jax.Array) -> np.ndarray:
        """`np.asarray` would cache the view in the array, which could then never be donated."""
        with jax.enable_x64(True):
            return array._single_device_array_to_np_array_did_copy()[0]  # type: ignore[attr-defined]


_NEVER_S = 2**31 - 1
"""The longest timeout that JAX and XLA accept, which is 68 years.

Meshcut's leases judge who is alive. JAX's and Gloo's own timeouts go by the wall clock, which can jump.
"""


def start_coordination_service(address: str, size: int) -> Any:
    """What `jax.distributed.initialize` starts on rank 0. It runs for as long as the result is kept.

    After the wall clock jumps back, the service finds every heartbeat overdue, whatever the timeout. Only because the
    workers are marked as recoverable does it then leave them running.
    """
    return _jax.get_distributed_runtime_service(address, size, heartbeat_timeout=_NEVER_S, recoverable=True)


class GlooRuntime(CpuRuntime):
    """One device of a `jax.distributed` group. Unlike `initialize`, it can say which address Gloo listens on."""

    def __init__(self, service_address: str, rank: int, size: int, own_host: str) -> None:
        # XLA reads its flags once, when the process makes its first client.
        os.environ["XLA_FLAGS"] = f"{os.environ.get('XLA_FLAGS', '')} --xla_cpu_collective_timeout_seconds={_NEVER_S}"
        self._group = _jax.get_distributed_runtime_client(
            service_address, rank, init_timeout=_NEVER_S, heartbeat_timeout=_NEVER_S, shutdown_on_destruction=False
        )
        self._group.connect()
        gloo = _jax.make_gloo_tcp_collectives(self._group, hostname=own_host)
        super().__init__(distributed_client=self._group, node_id=rank, num_nodes=size, collectives=gloo)

    def load(self, code: bytes) -> xla_client.LoadedExecutable:
        devices = sorted(self._client.devices(), key=lambda device: device.process_index)
        options = xla_client.CompileOptions()
        options.num_partitions = len(devices)
        options.device_assignment = xla_client.DeviceAssignment.create(np.array([[device.id for device in devices]]))
        return self._client.deserialize_executable(code, devices, options)


COMPOSITE_BODY = "jaxpr" if jax.__version_info__ < (0, 11) else "call_jaxpr"
"""The parameter of `composite` that holds its decomposition."""


def abstract_mesh(sizes: Mapping[str, int]) -> AbstractMesh:
    """Returns a mesh without devices, whose axes are left to the compiler. JAX 0.11 made them explicit by default."""
    return AbstractMesh(tuple(sizes.values()), tuple(sizes), (AxisType.Auto,) * len(sizes))


def to_stablehlo(traced: jax.stages.Traced, platform: str) -> Any:
    """Lowers a function to a module that takes the function's arguments and no others.

    By default, JAX 0.12 would add an argument for each constant of more than 1 KiB.
    """
    with config.embedded_constants_max_bytes(-1):
        return traced.lower(lowering_platforms=(platform,)).compiler_ir("stablehlo")


def with_equations(code: ClosedJaxpr | Jaxpr, equations: list[JaxprEqn]) -> ClosedJaxpr | Jaxpr:
    """Returns a jaxpr with other equations and the same constants. From JAX 0.11 on, the two classes are one."""
    if isinstance(code, Jaxpr):
        return code.replace(eqns=equations)
    return ClosedJaxpr(code.jaxpr.replace(eqns=equations), code.consts)


def compute_type(equation: JaxprEqn) -> str | None:
    """Returns where a `compute_on` context asks an equation to run. Later releases have only the primitive."""
    return getattr(equation.ctx, "compute_type", None)


def scan_arity(params: Mapping[str, Any]) -> tuple[int, int]:
    """Returns how many of a scan's leading operands are constants, and how many after those are carried."""
    if "num_consts" in params:
        return params["num_consts"], params["num_carry"]
    constants, carries, _ = params["ft_in"].unpack()  # From JAX 0.11 on.
    return len(constants), len(carries)


def draw_poisson(keys: jax.Array, rates: jax.Array, dtype: Any) -> jax.Array:
    """Computes `random_poisson`, a primitive from JAX 0.12 on, from ordinary operations."""
    return random_core._poisson_impl_local(keys, rates, dtype=dtype)  # type: ignore[attr-defined]


def key_implementation(dtype):
    """The functions behind a typed key's dtype, which work on its raw words."""
    return dtype._impl


def lowered_as(primitive):
    """The JAX function that `mlir.lower_fun` made the primitive's lowering from, if it did."""
    rule: Any = getattr(mlir._lowerings.get(primitive), "rule", None)
    if getattr(rule, "__code__", None) is not mlir.lower_fun(print).__code__:
        return None
    return inspect.getclosurevars(rule).nonlocals["fun"]


def to_plain_jaxpr(closed):
    """Lowers what JAX itself leaves until it compiles: high-level primitives such as searchsorted, and Refs."""
    if closed.jaxpr.is_high:
        closed = lower_jaxpr2(closed)
    return discharge_state(closed) if internal_mutable_array_effect in closed.effects else closed
