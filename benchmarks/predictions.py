"""Holds the predicted step against the measured one, for many different plans on several machines.

Start the same command on every machine, as for machines.py:

    python benchmarks/predictions.py alpha,beta,gamma,delta --me 0 --secret-file secret --interface eth0 \\
        --megabytes-per-s 100 45

At each speed it runs `meshcut calibrate`, and then trains every plan for the target that this measured. Each job has
several plans, whose answers must agree. It prints each prediction's error and the rank correlation, and exits with 1 if
they miss their limits.
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import machines
import runs
from scipy.stats import spearmanr

MOST_ERROR, LEAST_CORRELATION = 0.2, 0.9
PLANS = {
    "tuned": [
        "scaled_decoder data={machines},model={workers} --memory none --stages 1",
        "scaled_decoder data={machines},model={workers} --memory none --stages {machines}",
        "scaled_decoder data={machines},model={workers} --memory 96MiB --stages 4",
        "vit data={machines},model={workers}",
        "vit data={machines},model={workers} --stages 2",
        "lstm data={machines},model={workers}",
        "lstm data={devices},model=1 --as-written",
        "unet data={machines},rows={workers}",
        "unet data={workers},rows={machines} --microbatches 2",
        "moe data={machines},expert={workers},model=1",
        "moe data=1,expert={machines},model={workers} --as-written",
    ],
    "held-out": [
        "decoder data={machines},model={workers} --as-written",
        "decoder data={machines},model={workers} --stages 4",
        "decoder data={machines},model={workers} --memory 64MiB --stages {machines}",
        "state_space data={machines},model={workers}",
        "state_space data={machines},model={workers} --microbatches 2",
        "long_context data={machines},sequence={workers}",
        "long_context data=1,sequence={devices} --as-written",
        "dropless_moe data={machines},expert={workers}",
        "dropless_moe data={devices},expert=1 --as-written",
        "neural_operator data={machines},rows={workers}",
        "neural_operator data={devices},rows=1 --microbatches 2",
    ],
}
"""A job, its mesh and its flags. The model of time was corrected on the first set, and is judged on the second."""


def arguments(plan: str, links: Path) -> list[str]:
    name, mesh, *flags = plan.split()
    own = Path(__file__).resolve().with_name(f"{name}.py")
    job = [str(own), "--mesh", mesh] if own.exists() else runs.Case(name, mesh, "small").arguments()
    return [*job, *flags, "--links", str(links)]


def compile_all(plans: list[str], links: Path, build: runs.Meshcut) -> None:
    """Fills the cache with several plans at a time, so that the other machines wait less."""

    def compile_one(plan: str) -> None:
        subprocess.run([build.program, "plan", *arguments(plan, links)], capture_output=True, check=False)

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(compile_one, plans))


def compare(plan: str, run: runs.Run) -> dict:
    predicted_s, periods_s = run.summary["predicted_step_s"], run.periods_s
    measured_s = statistics.median(periods_s)
    return {
        "plan": plan,
        "predicted_s": round(predicted_s, 3),
        "measured_s": round(measured_s, 3),
        "error": round(predicted_s / measured_s - 1, 3),
        "periods_s": [round(seconds, 3) for seconds in periods_s],
        **{key: run.summary[key] for key in ("machine_sent_bytes", "collectives", "rewrites", "failures", "plan_hash")},
    }


def lead(machine: machines.Machine, plans: list[str], folder: Path, args: argparse.Namespace) -> dict:
    """Calibrates, and times every plan."""
    links, rows, by_job = folder / "links.json", [], defaultdict(list)
    machine.calibrate(runs.Meshcut(), folder / "calibration", links)
    compile_all(plans, links, runs.Meshcut())
    for number, plan in enumerate(plans):
        (run_folder := folder / str(number)).mkdir()
        tracing = ["--trace", str(args.traces / f"{number}.json"), "--trace-steps", "3-3"] if args.traces else []
        try:
            run = machine.lead(runs.Meshcut(name=plan), run_folder, [*arguments(plan, links), *tracing])
        except subprocess.CalledProcessError as error:
            rows.append({"plan": plan, "exit_code": error.returncode})
        else:
            by_job[plan.split()[0]].append(run)
            rows.append(compare(plan, run))
        print(json.dumps(rows[-1]), flush=True)
    for same_job in by_job.values():
        runs.check_agreement(same_job)
    timed = [row for row in rows if "error" in row]
    correlation = spearmanr([row["predicted_s"] for row in timed], [row["measured_s"] for row in timed]).statistic
    figures = {
        "plans": len(rows),
        "within_limit": sum(abs(row["error"]) <= MOST_ERROR for row in timed),
        "worst_error": max((row["error"] for row in timed), key=abs),
        "rank_correlation": round(float(correlation), 3),
    }
    print(json.dumps(figures), flush=True)
    return {**figures, "target": json.loads(links.read_text()), "runs": rows}


def main() -> None:
    parser = machines.parser_of_machines(__doc__)
    parser.add_argument("--plans", nargs="+", choices=PLANS, default=list(PLANS))
    parser.add_argument("--traces", type=Path, help="a directory for a timeline of each plan's third step")
    args = machines.parse(parser)
    sizes = {"machines": len(args.hosts), "workers": args.workers, "devices": len(args.hosts) * args.workers}
    plans = [plan.format(**sizes) for name in args.plans for plan in PLANS[name]]
    machine, results = machines.Machine(args), []
    for speed in args.megabytes_per_s:
        scratch = tempfile.TemporaryDirectory(dir=args.scratch, ignore_cleanup_errors=True)
        with machines.capped(args.interface, speed), scratch as folder:
            if args.me == 0:
                results.append({"megabytes_per_s": speed, **lead(machine, plans, Path(folder), args)})
                continue
            for name in ("calibration", *range(len(plans))):
                machine.follow(runs.Meshcut(), Path(folder) / str(name))
    if args.me == 0 and args.json:
        args.json.write_text(json.dumps(results, indent=1) + "\n")
    sys.exit(any(each["within_limit"] < len(plans) or each["rank_correlation"] < LEAST_CORRELATION for each in results))


if __name__ == "__main__":
    main()
