"""Plays scenarios side by side, records undisturbed runs to hold them against, and has them all judged."""

import dataclasses
import json
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checker import report
from checker.judge import Verdict, judge
from checker.oracle import record_undisturbed
from checker.record import Log, Record
from checker.schedule import HEAVY, LAYOUTS, LIGHT, WORKLOADS, Scenario
from checker.system import REPOSITORY, System, version

SCENARIO_LIMIT_S = 1200
# When the first process ends, the kernel ends the others and drops the mounts, loop devices and networks.
# The shell is there to reap orphans, as init does.
NAMESPACES = ["unshare", "--mount", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
ISOLATED = [*NAMESPACES, "sh", "-c", '"$@"; exit $?', "sh"]
IDLE_IN_BUCKET = Scenario("idle-in-bucket", "single", [], in_bucket=True)
"""A run with no faults. A bucket's client is part of the idle worker, and the undisturbed runs have none."""


def default_lanes() -> int:
    """A run under faults spends most of its time waiting, and uses about a core."""
    return min(14, max(1, len(os.sched_getaffinity(0)) * 3 // 4))


def run_campaign(system: System, scenarios: list[Scenario], out: Path, lanes: int) -> Verdict:
    if os.geteuid() != 0:
        raise SystemExit("A campaign needs root, for namespaces and loop devices.")
    out.mkdir(parents=True, exist_ok=True)
    print(f"{len(scenarios)} runs, {lanes} at a time, of {system.source or version()}", flush=True)
    with ThreadPoolExecutor(lanes) as pool:
        list(pool.map(lambda scenario: play(system, scenario, out / scenario.name), scenarios))
    return judge_campaign(system, scenarios, out, lanes)


def judge_campaign(system: System, scenarios: list[Scenario], out: Path, lanes: int) -> Verdict:
    """Records an undisturbed run of each workload, and holds the scenarios that were played in `out` against it."""
    if any(each.workload is HEAVY and each.in_bucket for each in scenarios):
        play(system, IDLE_IN_BUCKET, out / IDLE_IN_BUCKET.name)
        scenarios = [*scenarios, IDLE_IN_BUCKET]
    on_one_mesh = [each for each in scenarios if not LAYOUTS[each.layout].min_workers]
    for name, workload in WORKLOADS.items():
        records = [Record.read(out / each.name) for each in on_one_mesh if each.workload is workload]
        if records or workload is LIGHT:
            record_undisturbed(system, workload, records, out / f"undisturbed-{name}", lanes)
    total = Verdict()
    for name in [path.name for path in out.glob("undisturbed-*")]:
        total.add(_judged(name, Record.read(out / name), None))
    undisturbed = {name: Record.read(out / f"undisturbed-{name}") for name in WORKLOADS}
    for scenario in scenarios:
        if scenario.workload is HEAVY:
            light = Record.read(out / IDLE_IN_BUCKET.name) if scenario.in_bucket else undisturbed["light"]
            _note_idle_worker(light, Log(out / scenario.name / "record.jsonl"))
        layout = LAYOUTS[scenario.layout]
        truth = Record.read(out / f"undisturbed-{scenario.name}") if layout.min_workers else undisturbed[layout.job]
        total.add(_judged(scenario.name, Record.read(out / scenario.name), truth))
    return total


def play(system: System, scenario: Scenario, out: Path) -> None:
    out.mkdir()
    order = {"system": dataclasses.asdict(system), "scenario": dataclasses.asdict(scenario)}
    (out / "scenario.json").write_text(json.dumps(order))
    started, driver = time.time(), [*ISOLATED, sys.executable, "-m", "checker.scenario", str(out)]
    with (out / "driver.out").open("w") as output:
        try:
            code = subprocess.run(driver, cwd=REPOSITORY, stdout=output, stderr=output, timeout=SCENARIO_LIMIT_S)
            failed = code.returncode != 0
        except subprocess.TimeoutExpired:
            failed = True
    if failed:
        line = {"saw": "stuck", "time": time.time(), "for": "itself: the checker failed; see driver.out"}
        Log(out / "record.jsonl").write(line)
    # A first opinion, without the undisturbed run.
    verdict = judge(Record.read(out))
    figures = f"{verdict.faults.total()} faults in {time.time() - started:.0f} s at load {os.getloadavg()[0]:.0f}"
    print(f"{scenario.name}: {figures}, {len(verdict.violations)} violations so far", flush=True)


def _note_idle_worker(light: Record, log: Log) -> None:
    """A worker that runs the same program on tiny arrays holds at least as much as an idle one."""
    log.write({"saw": "idle", "time": time.time(), "bytes": _peak(light)})


def _peak(record: Record) -> int:
    return max((line["peak_bytes"] for line in record.saw("usage") if line["role"] == "worker"), default=0)


def _judged(name: str, record: Record, undisturbed: Record | None) -> Verdict:
    verdict = judge(record, undisturbed)
    if undisturbed is None:
        verdict.unchecked.clear()  # It has nothing to be compared with but one device.
    if verdict.violations:
        print(f"\n{name}:\n{report.violations(verdict)}", flush=True)
    return verdict
