"""The environment variables with which XLA compiles and runs on CPUs.

XLA reads them once, when it starts. This module does not import JAX, so that an agent can set them for its workers.
"""

COMPILER_FLAGS = (
    "--xla_cpu_enable_platform_dependent_math=false",
    # YNNPACK chooses its kernels at run time, and allocates scratch that XLA does not report.
    "--xla_cpu_experimental_ynn_fusion_type=",
    "--xla_cpu_scheduler_type=CPU_SCHEDULER_TYPE_MEMORY_OPTIMIZED",
)

COMPILER_MALLOC = ":".join(
    f"glibc.malloc.{setting}" for setting in ("hugetlb=1", "top_pad=0x4000000", "mxfast=0", "tcache_count=4096")
)
"""Settings that speed up XLA's passes, which follow pointers among millions of small objects.

A single arena would help those too, but the threads that generate machine code then wait for its lock.
"""


def worker_environment() -> dict[str, str]:
    """Returns the variables for a worker. It gets one thread, because their number changes the order of sums."""
    return {
        "JAX_PLATFORMS": "cpu",
        "PJRT_NPROC": "1",
        "OPENBLAS_NUM_THREADS": "1",
        "XLA_FLAGS": "",
        # XLA logs an error for each feature of the compiling processor that this one lacks, whether it is used or not.
        "TF_CPP_MIN_LOG_LEVEL": "3",
    }


def compiler_environment(*extra_flags: str) -> dict[str, str]:
    """Returns the variables for the process in which XLA compiles. They replace the user's own `XLA_FLAGS`."""
    flags = " ".join([*COMPILER_FLAGS, *extra_flags])
    return worker_environment() | {"XLA_FLAGS": flags, "GLIBC_TUNABLES": COMPILER_MALLOC}
