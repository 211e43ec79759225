"""Plans the large jobs with Meshcut and with JAX, runs nothing, and holds Meshcut's plans to their limits.

Bytes are for one step on the worst device. JAX's are its "fair" figures (see peer/jax_plan.py): with the job's own
annotations, and for the decoder also with the expert's constraints that did best on that mesh.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import hand_plans
import runs
from runs import Case

GB, MB = 10**9, 10**6
HAND_PLAN_SLACK = 1.25
FSDP_LIMIT = 146.4 * GB
"""110 GB for plain FSDP in bfloat16, and the 36.4 GB that partial sums in float32 add to it."""
UNANNOTATED = [str(Path(__file__).with_name("unannotated_decoder.py")), "--devices", "512", "--set", "size=full"]


@dataclass(frozen=True)
class Row:
    name: str
    case: Case | None
    """None is the decoder without rules or mesh, which JAX cannot plan."""
    limit_bytes: float | None
    expert: str | None = None
    with_jax: bool = True


def decoder_row(size: str, data: int, model: int, limit_bytes: float, expert: str) -> Row:
    return Row(f"{size} {data}x{model}", Case("decoder", f"data={data},model={model}", size), limit_bytes, expert)


def example_row(example: str, mesh: str) -> Row:
    return Row(example, Case(example, mesh, "full"), HAND_PLAN_SLACK * hand_plans.sent_bytes(example))


def all_rows() -> list[Row]:
    return [
        decoder_row("full", 64, 8, FSDP_LIMIT, "fsdp"),
        decoder_row("full", 128, 4, FSDP_LIMIT, "fsdp"),
        decoder_row("full", 256, 2, 134.4 * GB, "one-line"),
        decoder_row("full", 512, 1, FSDP_LIMIT, "one-line"),
        decoder_row("deep", 64, 8, 291 * MB, "one-line"),
        decoder_row("small", 4, 4, 210 * MB, "one-line"),
        Row("full, no rules", None, FSDP_LIMIT, with_jax=False),
        # Counting JAX's traffic for 48 unrolled layers takes many minutes.
        Row("full, unrolled", Case("decoder_unrolled", "data=64,model=8", "full"), FSDP_LIMIT, with_jax=False),
        Row("full 512x8", Case("decoder", "data=512,model=8", "full"), None, with_jax=False),
        example_row("gqa_lm", "data=64,model=8"),
        example_row("vit", "data=128,model=4"),
        example_row("moe", "data=4,expert=64,model=2"),
        example_row("long_context", "data=8,sequence=64"),
        example_row("recommender", "data=16,model=32"),
    ]


def measure(command: list[str]) -> dict:
    """The command's closing JSON, with the time and memory that it took from an empty cache."""
    with tempfile.TemporaryDirectory() as cache:
        start = time.perf_counter()
        environment = os.environ | {"XDG_CACHE_HOME": cache}
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=environment) as process:
            output = process.stdout.read()
            _, status, usage = os.wait4(process.pid, 0)
        cost = {"wall_s": time.perf_counter() - start, "resident_bytes": usage.ru_maxrss * 1024}
        cost["cpu_s"] = usage.ru_utime + usage.ru_stime
    if code := os.waitstatus_to_exitcode(status):
        return {"fits": False, "exit_code": code} | cost
    return runs.last_json_line(output) | cost


def plan(row: Row, with_jax: bool) -> dict:
    arguments = row.case.arguments() if row.case else UNANNOTATED
    result = {"limit_bytes": row.limit_bytes, "meshcut": measure([runs.MESHCUT, "plan", *arguments, "--json"])}
    peer = [sys.executable, str(runs.PEER / "jax_plan.py"), *arguments]
    if with_jax and row.with_jax:
        result["jax"] = measure(peer)
    if with_jax and row.expert:
        result["jax expert"] = measure([*peer, "--expert", row.expert])
    return result


def within_limit(result: dict) -> bool:
    ours = result["meshcut"]
    return ours["fits"] and (result["limit_bytes"] is None or ours["sent_bytes"] <= result["limit_bytes"])


def amount(count: float | None) -> str:
    if count is None:
        return "-"
    return f"{count / GB:,.1f} GB" if count >= GB else f"{count / MB:,.0f} MB"


def print_line(name: str, cells: list[str], verdict: str = ""):
    print(f"{name:<16}" + "".join(f"{cell:>13}" for cell in cells) + f"  {verdict}", flush=True)


def print_row(name: str, result: dict):
    ours, same, expert = (result.get(system, {}) for system in ("meshcut", "jax", "jax expert"))
    sizes = [ours.get("sent_bytes"), result["limit_bytes"], ours.get("peak_bytes")]
    sizes += [same.get("sent_bytes"), same.get("peak_bytes"), expert.get("sent_bytes"), expert.get("peak_bytes")]
    print_line(name, [*map(amount, sizes), f"{ours['wall_s']:.1f} s"], "met" if within_limit(result) else "MISSED")


def planning_costs(results: dict[str, dict]) -> Iterator[tuple[str, float, float]]:
    """(what, measured, at most), for the rows that were planned."""
    ours = {name: result["meshcut"] for name, result in results.items() if result["meshcut"]["fits"]}
    if ours:
        yield "largest planning process, GB", max(plan["resident_bytes"] for plan in ours.values()) / GB, 4
    if scanned := ours.get("full 64x8"):
        yield "planning 'full', s", scanned["wall_s"], 20
        if unrolled := ours.get("full, unrolled"):
            yield "planning it unrolled, s", unrolled["wall_s"], 60
            yield "unrolled traffic over scanned", unrolled["sent_bytes"] / scanned["sent_bytes"], 1.05
        if larger := ours.get("full 512x8"):
            yield "planning time for 4,096 devices over 512", larger["wall_s"] / scanned["wall_s"], 1.5


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rows", nargs="*", help="plan only the rows whose names contain one of these")
    parser.add_argument("--without-jax", action="store_true")
    parser.add_argument("--json", type=Path, help="write the figures here, for plot.py")
    args = parser.parse_args()

    print_line("", ["sent", "limit", "peak", "JAX sent", "JAX peak", "expert sent", "expert peak", "planned in"])
    results = {}
    for row in all_rows():
        if any(part in row.name for part in args.rows or [""]):
            results[row.name] = plan(row, with_jax=not args.without_jax)
            print_row(row.name, results[row.name])
    for what, measured, limit in planning_costs(results):
        print(f"{what:<42}{measured:>10.2f}   at most {limit:<6g}{'met' if measured <= limit else 'MISSED'}")
    if args.json:
        args.json.write_text(json.dumps(results, indent=1) + "\n")
    sys.exit(not all(map(within_limit, results.values())))


if __name__ == "__main__":
    main()
