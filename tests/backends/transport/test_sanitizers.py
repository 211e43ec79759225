"""Builds the transport's C++ tests with each sanitizer, and runs them."""

import os
import platform
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

TRANSPORT = Path(__file__).parents[3] / "native" / "transport"
BINDINGS = {"ffi.cc", "module.cc"}


def run(*command: object) -> None:
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=600)
    assert result.returncode == 0 and "Sanitizer" not in result.stderr, result.stderr


@pytest.mark.parametrize("sanitizers", ["address,undefined", "thread"])
def test_the_transport_is_clean(sanitizers, tmp_path):
    compiler = [os.environ.get("CXX", "c++"), "-std=c++20", "-O1", "-g1", "-pthread", "-D_GLIBCXX_ASSERTIONS"]
    compiler += [f"-fsanitize={sanitizers}", "-fno-sanitize-recover=all"]
    library = [source for source in TRANSPORT.glob("*.cc") if source.name not in BINDINGS]
    programs = [TRANSPORT / "tests" / name for name in ("stress.cc", "fuzz_frames.cc")]
    objects = {source: tmp_path / f"{source.stem}.o" for source in library + programs}
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda source: run(*compiler, "-c", source, "-o", objects[source]), objects))
    for program in programs:
        run(*compiler, *(objects[source] for source in (program, *library)), "-o", tmp_path / program.stem)
        # Older sanitizers crash at start-up under the address randomisation of newer kernels.
        fixed_addresses = ["setarch", platform.machine(), "-R"]
        allowed = subprocess.run([*fixed_addresses, "true"], capture_output=True).returncode == 0
        run(*(fixed_addresses if allowed else []), tmp_path / program.stem)
