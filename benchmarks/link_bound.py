"""The least time that a plan's step can take on links of a given speed: the busiest machine's bytes, over that speed.

python benchmarks/link_bound.py examples/decoder.py --set size=deep --mesh data=64,model=8 --workers-per-machine 8 \
    --megabytes-per-s 150
"""

import argparse
from pathlib import Path

import msgspec
import numpy as np

from meshcut.backends.cpu.transport.message_plan import message_plan
from meshcut.backends.executable import Bucket, Bundle, Move
from meshcut.compiler import Options, compile_job
from meshcut.job import JobSpec, load_job
from meshcut.spmd.program import Program
from meshcut.spmd.traffic import sendings
from meshcut.target import Target


def bytes_leaving(program: Program, bundle: Bundle, ranks: list[int]) -> int:
    """What the workers of one machine send to other machines in a step, from the transport's own schedules."""
    total = 0
    for sending in sendings(program, bundle.target):
        dtype = np.dtype(sending.instruction.transfers[sending.position][1])
        bucket = Bucket((Move(sending.transfer, dtype.name),))
        rounds = [each for rank in ranks for each in message_plan(bucket, bundle.mesh, bundle.target, rank).rounds]
        leaving = [send.regions for each in rounds for send in each.sends if send.peer not in ranks]
        total += sending.trips * sum(int(regions.rows[:, 2].sum()) * regions.itemsize for regions in leaving)
    return total


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job")
    parser.add_argument("--mesh", required=True)
    parser.add_argument("--set", action="append", default=[])
    parser.add_argument("--workers-per-machine", type=int, required=True)
    parser.add_argument("--links", type=Path, help="as given to `meshcut train`")
    parser.add_argument("--megabytes-per-s", type=float, required=True, help="out of one machine, while all send")
    args = parser.parse_args()
    mesh = {name: int(size) for name, size in (axis.split("=") for axis in args.mesh.split(","))}
    each = args.workers_per_machine
    target = msgspec.json.decode(args.target.read_bytes(), type=Target) if args.target else Target.for_machines(each)
    job = load_job(JobSpec(args.job, dict(setting.split("=", 1) for setting in args.set)), mesh)
    compiled = compile_job(job, Options(target=target))
    bundle, program = compiled.bundle, compiled.functions["step"].program
    placement = bundle.target.placement(bundle.mesh)
    # Where blocks are uneven, the first machine has the largest.
    megabytes = bytes_leaving(program, bundle, placement[:each]) / 1e6
    bound_s = megabytes / args.megabytes_per_s
    print(f"Plan {bundle.plan_hash} sends {megabytes:.0f} MB a step out of a machine, in {bound_s:.2f} s or more.")


if __name__ == "__main__":
    main()
