"""The least time that a plan's step can take on links of a given speed: the busiest machine's bytes, over that speed.

python benchmarks/link_bound.py examples/decoder.py --set size=deep --mesh data=64,model=8 --workers-per-machine 8 \
    --megabytes-per-s 150
"""

import argparse
from pathlib import Path

import msgspec

from meshcut.compiler import Options, compile_job
from meshcut.hardware.target import Target
from meshcut.job import JobSpec, load_job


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
    target = msgspec.json.decode(args.links.read_bytes(), type=Target) if args.links else Target.for_machines(each)
    job = load_job(JobSpec(args.job, dict(setting.split("=", 1) for setting in args.set)), mesh)
    bundle = compile_job(job, Options(target=target)).bundle
    megabytes = bundle.machine_sent_bytes / 1e6
    bound_s = megabytes / args.megabytes_per_s
    print(f"Plan {bundle.plan_hash} sends {megabytes:.0f} MB a step out of a machine, in {bound_s:.2f} s or more.")


if __name__ == "__main__":
    main()
