"""One worker of torch_train.py. It takes the run's folder, the rank, the mesh's sizes, the dtype and the options."""

import json
import sys
import time
from pathlib import Path

import numpy as np
import torch
import torch_decoder
from torch import distributed
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.tensor.parallel import loss_parallel
from torch.nn import functional


def work(folder: Path, rank: int, data: int, model_ways: int, dtype: torch.dtype, options: list[str]) -> None:
    library = torch.library.Library("aten", "IMPL")
    if "onednn" in options and dtype == torch.float32:
        library.impl("mm", lambda a, b: torch.ops.mkldnn._linear_pointwise(a, b.T, None, "none", [], ""), "CPU")
    distributed.init_process_group("gloo", f"file://{folder}/store", rank=rank, world_size=data * model_ways)
    mesh = init_device_mesh("cpu", (data, model_ways), mesh_dim_names=("data", "model"))
    arrays = {name: torch.from_numpy(array) for name, array in np.load(folder / "arrays.npz").items()}
    batches = [arrays.pop(name).long().chunk(data, 1)[mesh["data"].get_local_rank()] for name in ("inputs", "targets")]
    model = torch_decoder.Decoder(arrays, batches[0].shape[-1])
    torch_decoder.split(model, mesh, dtype, compiles="compile" in options)
    optimizer = torch.optim.AdamW(model.parameters(), 3e-4, eps=1e-6, weight_decay=1e-4, fused=True)

    for step, (inputs, targets) in enumerate(zip(*batches, strict=True), 1):
        with loss_parallel():
            loss = functional.cross_entropy(model(inputs).flatten(0, 1).float(), targets.flatten())
            loss.backward()
        grads = [each.grad.to_local() for each in model.parameters()]
        squares = sum(each.flatten().dot(each.flatten()) / (model_ways if each.ndim == 1 else 1) for each in grads)
        totals = torch.stack([loss.to_local().detach() / mesh.size(), squares])
        distributed.all_reduce(totals)
        torch._foreach_mul_(grads, 1 / max(totals[1].item() ** 0.5, 1))
        optimizer.step()
        optimizer.zero_grad()
        if rank == 0:
            with (folder / "events.jsonl").open("a") as events:
                event = {"event": "step", "time": time.time(), "step": step, "metrics": {"loss": totals[0].item()}}
                print(json.dumps(event), file=events)
    distributed.destroy_process_group()


if __name__ == "__main__":
    work(Path(sys.argv[1]), *map(int, sys.argv[2:5]), getattr(torch, sys.argv[5]), sys.argv[6:])
