"""Opens the device of a worker whose plan is for accelerators.

This is the only part of such a worker that depends on the device. So with `StandInDriver` in place of `CudaDriver`, the
tests run all the rest on CPUs.
"""

import os
import threading
import time

from meshcut import _progress, jax_compat
from meshcut.backends.accelerator import cuda
from meshcut.backends.accelerator.loaded import AcceleratorFunctions
from meshcut.backends.accelerator.machine_code import Member
from meshcut.backends.accelerator.platform import AcceleratorPlatform
from meshcut.backends.executable import Bundle
from meshcut.backends.host.client import LocalDevice
from meshcut.backends.jax.coordination import Group
from meshcut.backends.jax.gloo_client import GlooClient
from meshcut.backends.jax.monitors.gloo_progress import computes
from meshcut.backends.jax.monitors.status import Status
from meshcut.backends.jax.runner import Driver
from meshcut.errors import BadInput, MeshcutError
from meshcut.rpc.trust import HOW_TO_TRUST, trusts_network
from meshcut.support.units import describe_bytes
from meshcut.system.threads import thread_states

# It tries a mesh of several ranks on one GPU, and has no measured gain. It is off because NCCL then sends through
# sockets. Turn it on only to test a job or a fault (journal/gpu-workers.md).
SHARING_VARIABLE = "MESHCUT_SHARE_GPUS"
"""Set to 1, it lets a machine run more workers than it has GPUs. That is slow, and meant for trying things out."""

NCCL_SETTINGS = {
    # Its keepalives would look like progress during a hang.
    "NCCL_RAS_ENABLE": "0",
    # These keep its buffers within the reserve. It only moves floats, so none of its settings can change a sum.
    "NCCL_NVLS_ENABLE": "0",
    "NCCL_MAX_NCHANNELS": "16",
}
"""The user's own values take precedence."""

MEMORY_WAIT_S = 90.0
"""How long a worker waits for its GPU's memory. The paused worker that it replaces may hold that for a minute."""
LEAST_MEMORY_TRAFFIC = 0.02
"""A GPU whose memory is busy for this share of the time is at work. A kernel that waits only polls a few words."""


def driver_for(bundle: Bundle) -> Driver:
    """Returns the driver that runs an accelerator's bundle."""
    if bundle.has_stand_ins:
        return StandInDriver(bundle)
    require_trainable(bundle)
    return CudaDriver(bundle)


def require_trainable(bundle: Bundle) -> None:
    """Refuses TPUs, whose chips have fixed places in a torus. Meshcut gives any rank to any machine."""
    if bundle.target.platform == "tpu" and not bundle.has_stand_ins:
        raise BadInput(
            "The job fits, but `meshcut train` cannot start workers on TPUs.\n"
            "Call meshcut.jit from your own training loop there (docs/jax.md), or rehearse on CPUs with --stand-in."
        )


def require_closed_ports(bundle: Bundle) -> None:
    """Refuses to run on several GPUs unless the user trusts the network, because NCCL does not prove the secret."""
    if bundle.target.platform == "cuda" and not bundle.has_stand_ins and bundle.mesh.size > 1 and not trusts_network():
        raise BadInput(
            "The job fits, but GPUs exchange arrays through NCCL, whose ports do not ask for the job's secret.\n"
            f"If you trust all who can reach its machines (docs/security.md), {HOW_TO_TRUST}, on each of them."
        )


class StandInDriver:
    """Gives each worker a CPU device, and runs the collectives over Gloo."""

    def __init__(self, bundle: Bundle) -> None:
        self._bundle = bundle
        self._member: Member | None = None

    def check(self, workers: int) -> None:
        """Accepts any machine."""

    def open(self, group: Group, slot: int) -> GlooClient:
        self._member, self._calling_thread = Member(group, slot), threading.get_native_id()
        return GlooClient(group)

    def load(self, client: GlooClient) -> AcceleratorFunctions:
        client.load_libraries(self._bundle)
        return AcceleratorFunctions(self._bundle, client, "cpu", self._member)

    def is_at_work(self) -> bool:
        runs = any(each.runnable and computes(each, self._calling_thread) for each in thread_states(os.getpid()))
        return runs and bool(Status.latest().is_computing)


class CudaDriver:
    """Gives each worker one NVIDIA GPU, on which XLA's pool is as large as the memory cap and cannot grow."""

    def __init__(self, bundle: Bundle) -> None:
        assert bundle.target.accelerator and bundle.target.accelerator.gpu and bundle.cap_bytes
        self._bundle, self._gpu = bundle, bundle.target.accelerator.gpu
        self._pool_bytes = bundle.cap_bytes - bundle.crowded_bytes

    def check(self, workers: int) -> None:
        gpus = cuda.visible_gpus()
        if workers > len(gpus) and not (gpus and os.environ.get(SHARING_VARIABLE) == "1"):
            raise BadInput(
                f"This machine is to run {workers} workers, and has {len(gpus)} GPUs. "
                f"Give it --workers {len(gpus)}, and add machines for the rest."
            )
        for index, gpu in enumerate(gpus[:workers]):
            if gpu.compute_capability != self._gpu.compute_capability:
                raise BadInput(
                    f"GPU {index} is a {gpu.model}, and the plan is for a {self._gpu.model}. Change --target."
                )
            sharers = len(range(index, workers, len(gpus)))
            if sharers * self._pool_bytes > gpu.memory_bytes:
                raise BadInput(
                    f"GPU {index} has {describe_bytes(gpu.memory_bytes)}, and is to hold {sharers} x "
                    f"{describe_bytes(self._pool_bytes)}. Lower the cap with --memory."
                )
        AcceleratorPlatform(self._bundle.target).check_machine(self._bundle)
        require_closed_ports(self._bundle)

    def open(self, group: Group, slot: int) -> LocalDevice:
        self._member, gpus = Member(group, slot), cuda.visible_gpus()
        index = self._index = slot % len(gpus)
        self._wait_for_memory(index)
        for name, value in NCCL_SETTINGS.items():
            os.environ.setdefault(name, value)
        if os.environ.get(SHARING_VARIABLE) == "1":  # NCCL refuses two ranks on one GPU, unless their hosts differ.
            os.environ["NCCL_HOSTID"] = f"meshcut-rank-{group.rank}"
        # A CPU worker has one thread, which fixes the order of its sums. Here the threads only copy and wait.
        os.environ["PJRT_NPROC"] = "4"
        os.dup2(2, 1)  # NCCL_DEBUG writes to standard output, which a worker otherwise discards.
        options = {
            "platform_name": "cuda",
            "visible_devices": [index],
            "allocator": "bfc",
            "preallocate": True,
            "memory_fraction": self._pool_bytes / gpus[index].memory_bytes,
            "node_id": group.rank,
            "num_nodes": group.size,
        }
        _progress.use_cuda(cuda.pinned_page(index), cuda.copy_to_host_address())
        return LocalDevice(jax_compat.plugin_client("cuda", options, group.client))

    def load(self, client: LocalDevice) -> AcceleratorFunctions:
        return AcceleratorFunctions(self._bundle, client, "cuda", self._member)

    def is_at_work(self) -> bool:
        return cuda.own_memory_traffic(self._index) >= LEAST_MEMORY_TRAFFIC

    def _wait_for_memory(self, index: int) -> None:
        deadline = time.monotonic() + MEMORY_WAIT_S
        while (free_bytes := cuda.free_bytes(index)) < self._pool_bytes:
            if time.monotonic() > deadline:
                raise MeshcutError(
                    f"GPU {index} has {describe_bytes(free_bytes)} free, and the cap is "
                    f"{describe_bytes(self._pool_bytes)}. Stop whatever else uses it, or lower the cap with --memory."
                )
            time.sleep(0.1)
