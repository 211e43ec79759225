"""Plans the large jobs for H100s from an empty cache, and prints a table of their steps and of the wait for them.

    python benchmarks/large/table.py                         # all twenty; needs meshcut[cuda], and no GPU
    python benchmarks/large/table.py dense-72b --rivals      # also with the flags and caps that might beat it

The ratio is over the model's arithmetic at 750 TFLOP/s. "Kernels" is the independent roofline of gpu_floors.py.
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
from typing import Any

from jobs import JOBS, model_flops

sys.path.append(str(Path(__file__).resolve().parents[1]))
import gpu_floors

FLOPS_PER_S = 750e12
MOST_REGRET = 1.05
COLUMNS = (
    "job | devices x GB | step, s | tokens/s a device | MFU | arithmetic, s | kernels, s | ratio | over rivals | "
    "peak, GB | first figures, s | certified, s"
)

Figures = dict[str, Any]


def plan(program: str, name: str, flags: tuple[str, ...], limit_s: int, with_floor: bool = False) -> Figures:
    """Returns what `meshcut plan --json` prints, with the time until its first estimate and until its end."""
    mesh = ",".join(f"{axis}={size}" for axis, size in JOBS[name].mesh.items())
    command = ["timeout", str(limit_s), program, "plan", str(Path(__file__).resolve().with_name("jobs.py")), "--json"]
    command += ["--set", f"name={name}", "--mesh", mesh, "--target", "h100", *flags]
    with tempfile.TemporaryDirectory() as cache, tempfile.TemporaryFile("w+") as output:
        started_s, environment = time.monotonic(), os.environ | {"XDG_CACHE_HOME": cache}
        with subprocess.Popen(command, env=environment, stdout=output, stderr=subprocess.PIPE, text=True) as process:
            estimates = [time.monotonic() for line in process.stderr or () if line.startswith("Estimate:")]
        ended_s = time.monotonic()
        output.seek(0)
        figures = json.loads(output.readlines()[-1]) if process.returncode == 0 else {"fits": False}
        if with_floor and figures["fits"]:  # This plans again, from the cache.
            again = ["env", f"XDG_CACHE_HOME={cache}", *command]
            figures["kernels_s"] = gpu_floors.estimate(again, "", is_causal=True)["floor_s"]
    times = {"first_s": min(estimates, default=ended_s) - started_s, "certified_s": ended_s - started_s}
    return figures | times | {"flags": flags, "exit_code": process.returncode}


def rival_flags(name: str) -> list[tuple[str, ...]]:
    return [
        *(("--microbatches", str(count)) for count in (1, 2, 4, 8, 16)),
        *(("--stages", str(count)) for count in (2, 4)),
        *(("--memory", f"{int(JOBS[name].memory_gb * share)}GB") for share in (0.9, 0.75)),
    ]


def regret(default: Figures, *rivals: Figures) -> float:
    return float(
        default["predicted_step_s"] / min(each["predicted_step_s"] for each in (default, *rivals) if each["fits"])
    )


def arithmetic_s(name: str) -> float:
    return model_flops(JOBS[name].config) / JOBS[name].devices / FLOPS_PER_S


def step_text(plan: Figures) -> str:
    failure = {3: "refused", 124: "too slow"}.get(plan["exit_code"], "failed")
    return f"{plan['predicted_step_s']:.2f}" if plan["fits"] else failure


def row(name: str, default: Figures, *rivals: Figures) -> str:
    case = JOBS[name]
    cells = [name + " (held out)" * case.is_held_out, f"{case.devices:,} x {case.memory_gb}", step_text(default)]
    if default["fits"]:
        tokens_per_s = case.config.batch * case.config.length / case.devices / default["predicted_step_s"]
        cells += [f"{tokens_per_s:,.0f}", f"{default['predicted_mfu']:.1%}"]
    else:
        cells += ["", ""]
    cells += [f"{arithmetic_s(name):.2f}", f"{default['kernels_s']:.2f}" if "kernels_s" in default else ""]
    if default["fits"]:
        cells += [f"{default['predicted_step_s'] / arithmetic_s(name):.2f}"]
        cells += [f"{regret(default, *rivals):.3f}" if rivals else "", f"{default['peak_bytes'] / 1e9:.1f}"]
    else:
        cells += ["", "", ""]
    return f"| {' | '.join(cells)} | {default['first_s']:.0f} | {default['certified_s']:.0f} |"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("names", nargs="*", default=list(JOBS), metavar="JOB")
    parser.add_argument(
        "--rivals", action="store_true", help="also plan with nine flags, which takes ten times as long"
    )
    parser.add_argument("--kernels", action="store_true", help="compile each plan again, for the floor of its kernels")
    parser.add_argument("--jobs", type=int, default=1, help="how many plans to make at once")
    parser.add_argument("--limit", type=int, default=600, help="the seconds that one plan may take")
    parser.add_argument("--program", default=str(Path(sys.executable).with_name("meshcut")))
    parser.add_argument("--json", type=Path, help="write every plan's figures here")
    flags = parser.parse_args()
    if unknown := set(flags.names) - JOBS.keys():
        parser.error(f"there is no job called {min(unknown)}. Choose from {', '.join(JOBS)}")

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
