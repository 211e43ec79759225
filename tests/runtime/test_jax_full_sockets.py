"""Gloo queues what a socket will not take yet. No collective may then send other bytes than it was given."""

import subprocess
from pathlib import Path

import pytest

from tests.runtime.commands import train

pytestmark = pytest.mark.processes

FULL_SOCKETS = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <sys/uio.h>

ssize_t writev(int fd, const struct iovec* parts, int count) {
  int has_payload = count > 1;
  if (has_payload && random() % 50) {
    errno = EAGAIN;
    return -1;
  }
  return ((typeof(writev)*)dlsym(RTLD_NEXT, "writev"))(fd, parts, count);
}
"""


@pytest.mark.parametrize("mesh", ["data=2,model=2", "data=3,model=2"])
def test_sockets_that_are_mostly_full_change_no_bit(tmp_path, mesh):
    library = tmp_path / "full_sockets.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, "-xc", "-"], input=FULL_SOCKETS, text=True, check=True)
    job, digests = Path(__file__).with_name("every_collective_job.py"), set()
    for name, prefix in {"calm": (), "full": ("env", f"LD_PRELOAD={library}")}.items():
        with train(tmp_path / name, "--engine", "jax", job=job, mesh=mesh, steps=50, prefix=prefix) as run:
            digests.add(run.result()["state_digest"])
    assert len(digests) == 1
