"""Plans the large jobs for H100s from an empty cache, and prints a table of their steps and of the wait for them.

    python benchmarks/large/table.py                         # all twenty; needs meshcut[cuda], and no GPU
    python benchmarks/large/table.py --published --jobs 4    # published.py's models, each on a quarter of the cores
    python benchmarks/large/table.py dense-72b --rivals      # also with the flags and caps that might beat it

The ratio is over the model's arithmetic at 750 TFLOP/s. "Replayed" is the same by XLA's schedule.
"Kernels" is the independent roofline of gpu_floors.py.
It exits with 1 if a job gets no plan, or if a rival is more than 5% faster.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from queue import SimpleQueue
from typing import Any

from jobs import JOBS, model_flops
from published import MODELS

sys.path.append(str(Path(__file__).resolve().parents[1]))
import gpu_floors

FLOPS_PER_S = 750e12
MOST_REGRET = 1.05
COLUMNS = (
    "job | devices x GB | step, s | tokens/s a device | MFU | arithmetic, s | kernels, s | ratio | replayed | "
    "over rivals | peak, GB | first figures, s | certified, s"
)

CASES = JOBS | MODELS

Figures = dict[str, Any]
FREE_CORES = SimpleQueue[str]()
"""The sets of cores that no plan is using."""


def plan(program: str, name: str, flags: tuple[str, ...], limit_s: int, with_floor: bool = False) -> Figures:
    """Returns what `meshcut plan --json` prints, with the time until its first estimate and until its end."""
    mesh = ",".join(f"{axis}={size}" for axis, size in CASES[name].mesh.items())
    job, cores = Path(__file__).resolve().with_name("jobs.py" if name in JOBS else "published.py"), FREE_CORES.get()
    command = ["taskset", "-c", cores, "timeout", str(limit_s), program, "plan", str(job), "--json"]
    command += ["--set", f"name={name}", "--mesh", mesh, "--target", "h100", *flags]
    with tempfile.TemporaryDirectory() as cache, tempfile.TemporaryFile("w+") as output:
        started_s, environment = time.monotonic(), os.environ | {"XDG_CACHE_HOME": cache}
        with subprocess.Popen(command, env=environment, stdout=output, stderr=subprocess.PIPE, text=True) as process:
            estimates = [time.monotonic() for line in process.stderr or () if "stimate: " in line]
        ended_s = time.monotonic()
        FREE_CORES.put(cores)
        output.seek(0)
        figures = json.loads(output.readlines()[-1]) if process.returncode == 0 else {"fits": False}
        if with_floor and figures["fits"]:  # This plans again, from the cache.
            again = ["env", f"XDG_CACHE_HOME={cache}", *command]
            figures["kernels_s"] = gpu_floors.estimate(again, "", is_causal=True)["floor_s"]
    times = {"first_s": min(estimates, default=ended_s) - started_s, "certified_s": ended_s - started_s}
    return figures | times | {"flags": flags, "exit_code": process.returncode}


def memory_gb(name: str) -> int:
    return JOBS[name].memory_gb if name in JOBS else 80


def rival_flags(name: str) -> list[tuple[str, ...]]:
    return [
        *(("--microbatches", str(count)) for count in (1, 2, 4, 8, 16)),
        *(("--stages", str(count)) for count in (2, 4)),
        *(("--memory", f"{int(memory_gb(name) * share)}GB") for share in (0.9, 0.75)),
    ]


def regret(default: Figures, *rivals: Figures) -> float:
    return float(
        default["predicted_step_s"] / min(each["predicted_step_s"] for each in (default, *rivals) if each["fits"])
    )


def step_text(plan: Figures) -> str:
    failure = {3: "refused", 124: "too slow"}.get(plan["exit_code"], "failed")
    return f"{plan['predicted_step_s']:.2f}" if plan["fits"] else failure


def row(name: str, default: Figures, *rivals: Figures) -> str:
    case, is_own = CASES[name], name in JOBS
    cells = [name + " (held out)" * (is_own and case.is_held_out), f"{case.devices:,} x {memory_gb(name)}"]
    cells += [step_text(default)]
    if default["fits"]:
        sizes, step_s = case.config if is_own else case, default["predicted_step_s"]
        arithmetic_s = (model_flops(case.config) if is_own else default["model_flops"]) / case.devices / FLOPS_PER_S
        cells += [f"{sizes.batch * sizes.length / case.devices / step_s:,.0f}", f"{default['predicted_mfu']:.1%}"]
        cells += [f"{arithmetic_s:.2f}", f"{default['kernels_s']:.2f}" if "kernels_s" in default else ""]
        cells += [f"{default.get(each, step_s) / arithmetic_s:.2f}" for each in ("timeline_step_s", "replayed_step_s")]
        cells += [f"{regret(default, *rivals):.3f}" if rivals else "", f"{default['peak_bytes'] / 1e9:.1f}"]
    else:
        cells += [""] * 8
    return f"| {' | '.join(cells)} | {default['first_s']:.0f} | {default['certified_s']:.0f} |"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("names", nargs="*", metavar="JOB")
    parser.add_argument("--published", action="store_true", help="plan the published models, which need meshcut[torch]")
    parser.add_argument(
        "--rivals", action="store_true", help="also plan with nine flags, which takes ten times as long"
    )
    parser.add_argument("--kernels", action="store_true", help="compile each plan again, for the floor of its kernels")
    parser.add_argument(
        "--jobs", type=int, default=1, help="how many plans to make at once, on equal shares of the cores"
    )
    parser.add_argument("--limit", type=int, default=600, help="the seconds that one plan may take")
    parser.add_argument("--program", default=str(Path(sys.executable).with_name("meshcut")))
    parser.add_argument("--json", type=Path, help="write every plan's figures here")
    flags = parser.parse_args()
    flags.names = flags.names or list(MODELS if flags.published else JOBS)
    if unknown := set(flags.names) - CASES.keys():
        parser.error(f"there is no job called {min(unknown)}. Choose from {', '.join(CASES)}")
    cores = sorted(os.sched_getaffinity(0))
    each = max(len(cores) // flags.jobs, 1)
    for number in range(flags.jobs):
        FREE_CORES.put(",".join(map(str, cores[number * each % len(cores) :][:each])))

    print(f"| {COLUMNS} |\n|---|{'--:|' * COLUMNS.count('|')}")
    results = {}
    with ThreadPoolExecutor(flags.jobs) as pool:
        ways = {name: [(), *rival_flags(name) * flags.rivals] for name in flags.names}
        plans = {
            name: [
                pool.submit(plan, flags.program, name, way, flags.limit, flags.kernels and not way)
                for way in ways[name]
            ]
            for name in ways
        }
        for name, futures in plans.items():
            results[name] = [each.result() for each in futures]
            print(row(name, *results[name]), flush=True)
    if flags.json:
        flags.json.write_text(json.dumps(results, indent=1) + "\n")
    return int(not all(found[0]["fits"] and regret(*found) <= MOST_REGRET for found in results.values()))


if __name__ == "__main__":
    sys.exit(main())
