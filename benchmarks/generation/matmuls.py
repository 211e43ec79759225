"""Times one token's matmuls on one core, beside PyTorch's and a plain read of the same 318 MB of weights.

taskset -c 0 python -m benchmarks.generation.matmuls
"""

import time

import jax
import numpy as np
import torch

from meshcut.backends.native.runner import Runner
from meshcut.backends.native.transport.transport import Transport
from tests.support import one_device

torch.set_num_threads(1)
weights = [np.full((576, 1536) if at % 3 == 0 else (1536, 576), 1e-3, np.float32) for at in range(90)]
tensors, size = list(map(torch.from_numpy, weights)), sum(each.nbytes for each in weights)


def rate(function):
    def seconds():
        start = time.process_time()
        function()
        return time.process_time() - start

    return f"{size / min(seconds() for _ in range(7)) / 1e9:.1f} GB/s"


print("reading:", rate(lambda: [each.sum() for each in tensors]))
for rows in (1, 4, 8, 16, 17):
    arrays = [np.ones((rows, 1536), np.float32), *weights]
    executable = one_device.compile_local(lambda x, *all: [x[:, : w.shape[1]] @ w.T for w in all], arrays)
    transport, x = Transport(b"secret" * 6, machine="here"), torch.from_numpy(arrays[0])
    device = Runner(one_device.bundle_of(call=executable), transport, one_device.BACKEND.platform)
    blocks = list(map(device.put, arrays))
    ours = rate(lambda: jax.block_until_ready(device.call("call", blocks)))  # noqa: B023
    print(f"{rows} rows: {ours}, PyTorch", rate(lambda: [x[:, : w.shape[1]] @ w.T for w in tensors]))  # noqa: B023
    transport.close()
