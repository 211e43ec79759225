"""Wraps a PJRT client that has one local device. It uses jaxlib's private API, because workers run below `jax.jit`."""

import ctypes
from typing import Any

import jax
import numpy as np

from meshcut.backends.executable import Bundle
from meshcut.backends.interface import Writer
from meshcut.jax_compat import lapack, xla_client


class LocalDevice:
    """Moves arrays to and from a client's one local device, and runs executables on it."""

    def __init__(self, client: Any) -> None:
        self.pjrt = client
        self._device = client.local_devices()[0]
        self._sharding = jax.sharding.SingleDeviceSharding(self._device)

    def put(self, array: np.ndarray, copy: bool = True) -> jax.Array:
        """Puts an array on the device. Without `copy`, an aligned array is used in place, and must never change."""
        aval = jax.core.ShapedArray(array.shape, array.dtype)
        kinds = xla_client.HostBufferSemantics
        semantics = kinds.IMMUTABLE_ONLY_DURING_CALL if copy else kinds.ZERO_COPY
        return xla_client.batched_device_put(
            aval, self._sharding, [array], [self._device], host_buffer_semantics=semantics, enable_x64=True
        )

    @staticmethod
    def execute(executable: Any, arguments: list[jax.Array]) -> list[jax.Array]:
        """Runs an executable to its end, without the GIL."""
        results = executable.execute_sharded(arguments).disassemble_into_single_device_arrays()
        return [result.block_until_ready() for (result,) in results]

    @staticmethod
    def read(array: jax.Array) -> np.ndarray:
        """Returns an array's elements. `np.asarray` would cache them, and a CPU's array could then never be donated."""
        with jax.enable_x64(True):
            return array._single_device_array_to_np_array_did_copy()[0]  # type: ignore[attr-defined]


class CpuClient(LocalDevice):
    """Loads and runs serialized executables. Its calls return only when finished, whatever JAX's settings are."""

    def __init__(self, **distributed: Any) -> None:
        super().__init__(xla_client.make_cpu_client(asynchronous=False, num_devices=1, **distributed))

    def load(self, code: bytes) -> Any:
        """Loads a serialized executable, without compiling anything."""
        return self.pjrt.deserialize_executable(code, [self._device])

    def fill(self, shape: tuple[int, ...], dtype: np.dtype, write: Writer) -> jax.Array:
        """Makes a buffer, and lets `write` set its elements in place before anything else can see it.

        The buffer must be XLA's own. XLA can also use a NumPy array in place, but would copy that when it is donated.
        """
        buffer = self.put(np.broadcast_to(np.zeros((), dtype), shape)).block_until_ready()
        if buffer.size:
            memory = (ctypes.c_char * buffer.nbytes).from_address(buffer.unsafe_buffer_pointer())
            write(np.frombuffer(memoryview(memory), dtype).reshape(shape))
        return buffer

    @staticmethod
    def load_libraries(bundle: Bundle) -> None:
        """Loads SciPy's LAPACK if the bundle calls it. JAX does that while it lowers, which a worker never does."""
        if any(executable.uses_lapack for executable in bundle.functions.values()):
            lapack._lapack.initialize()

    @staticmethod
    def view(array: jax.Array) -> np.ndarray:
        """Returns a view of an array's memory."""
        if array.dtype == np.float32:  # The buffer protocol takes half the time, and NaN counting views every leaf.
            return np.frombuffer(memoryview(array), np.float32).reshape(array.shape)
        return LocalDevice.read(array)
