"""Trains a model of the zoo in plain PyTorch, as fast as we could make it, on all the cores that it may use.

python benchmarks/zoo/peer.py lstm --ddp --compiled --steps 10 --run-dir RUN
"""

import argparse
import json
import os
import time
import timeit
from pathlib import Path

import models
import torch
from safetensors.torch import save_file

OVERRIDES = torch.library.Library("aten", "IMPL")


def use_faster_matmul() -> None:
    """PyTorch's own matmul is MKL's, which is slower than oneDNN's on some processors."""

    def by_onednn(left: torch.Tensor, right: torch.Tensor) -> torch.Tensor:
        return torch.ops.mkldnn._linear_pointwise(left, right.T, None, "none", [], "")

    def time_s(multiply) -> float:
        return min(timeit.repeat(lambda: multiply(square, square), number=1, repeat=20))

    square = torch.ones(512, 512)
    if time_s(by_onednn) < 0.9 * time_s(torch.mm):
        OVERRIDES.impl("mm", by_onednn, "CPU")


def fork_ranks(cores: list[int], store: Path) -> int:
    """Makes one process for each core, and returns this one's rank."""
    rank = next((each for each in range(1, len(cores)) if os.fork() == 0), 0)
    os.sched_setaffinity(0, [cores[rank]])
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    torch.distributed.init_process_group("gloo", store.as_uri(), rank=rank, world_size=len(cores))
    return rank


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("kind", choices=models.KINDS)
    parser.add_argument("--ddp", action="store_true", help="a process for each core, in place of a thread")
    parser.add_argument("--compiled", action="store_true")
    parser.add_argument("--save-weights", type=Path, help="only write the first weights, for `--init-from`")
    parser.add_argument("--steps", type=int, default=10)
    parser.add_argument("--run-dir", type=Path)
    args = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    torch.sparse.check_sparse_tensor_invariants.disable()
    torch.set_num_threads(1)
    torch.manual_seed(0)
    model, optimizer = models.make(args.kind)
    if args.save_weights:
        return save_file(
            {f"params/{name}": each.detach() for name, each in model.named_parameters()}, args.save_weights
        )

    use_faster_matmul()
    args.run_dir.mkdir(parents=True)
    model.to(memory_format=torch.channels_last)
    ranks, rank = (len(cores), fork_ranks(cores, args.run_dir.resolve() / "store")) if args.ddp else (1, 0)
    torch.set_num_threads(len(cores) // ranks)
    if args.compiled:
        model.compile()
    if args.ddp:
        model = torch.nn.parallel.DistributedDataParallel(model, gradient_as_bucket_view=True)
    for number in range(args.steps):
        share = {name: each.chunk(ranks)[rank] for name, each in models.batch(args.kind, len(cores), number).items()}
        loss = torch.tensor(models.step(model, optimizer, share)["loss"])
        if args.ddp:
            torch.distributed.all_reduce(loss)
        if rank == 0:
            event = {"event": "step", "step": number + 1, "time": time.time(), "metrics": {"loss": loss.item() / ranks}}
            with open(args.run_dir / "events.jsonl", "a") as log:
                print(json.dumps(event), file=log)


if __name__ == "__main__":
    main()
