"""Plans models as their authors wrote them, nearly all on 512 devices of 32 GB, and holds each plan to its limits.

No row has a checkpoint that its author did not write, and the published models have only their batch annotated. Their
libraries are listed in published/requirements.txt, and a row whose library is not installed is reported as left out.
Planning times are from an empty cache, and mean something only on an idle machine with --parallel 1.
"""

import argparse
import importlib.util
import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from plans import GB, amount, measure
from runs import EXAMPLES, MESHCUT

HERE = Path(__file__).resolve().parent
CHECKPOINT_SLACK = 1.1
"""An example without its checkpoints may be predicted to take this many times as long as with them."""
EXPERT_BYTES = (108.7 + 36.4) * GB  # Partial sums in float32 add the second figure to JAX's FSDP.
"""What the decoder sends with an expert's shardings. The other rows may send more wherever that saves time."""
FAMILIES = ("gpt2", "gemma", "bert", "vit", "t5", "whisper")
CHECKPOINTED_EXAMPLES = {
    "gqa_lm": "data=64,model=8",
    "vit": "data=128,model=4",
    "moe": "data=4,expert=64,model=2",
    "long_context": "data=8,sequence=64",
}


@dataclass(frozen=True)
class Row:
    name: str
    job: Path
    settings: str
    limit_s: float | None
    limit_bytes: float | None = None
    mesh: str = "data=64,model=8"
    memory: str = "32GB"
    baseline: "Row | None" = None
    """A row whose predicted step, times `CHECKPOINT_SLACK`, is this one's limit."""
    library: str = "jax"
    """The module that the job needs."""
    tiny_size: str | None = None
    """The size at which --check runs it."""

    def arguments(self, mesh: str, *overrides: str) -> list[str]:
        settings = dict(each.split("=") for each in (*self.settings.split(), *overrides))
        return [str(self.job), "--mesh", mesh, *(f"--set={name}={value}" for name, value in settings.items())]


def all_rows() -> list[Row]:
    plain, published = HERE / "without_checkpoints.py", HERE / "published"

    def library(module: str, job: str) -> partial[Row]:
        return partial(Row, job=published / job, library=module, limit_s=180, tiny_size="tiny")

    llama, maxtext = library("transformers", "transformers_llama.py"), library("maxtext", "maxtext_decoder.py")
    family = library("transformers", "transformers_families.py")
    mixtral = partial(maxtext, limit_s=60, tiny_size="tiny-mixtral")
    rows = [
        Row("decoder, with its checkpoint", EXAMPLES / "decoder.py", "size=full", 6, EXPERT_BYTES),
        Row("decoder", plain, "example=decoder", 6, EXPERT_BYTES),
        Row("decoder, unrolled", plain, "example=decoder_unrolled", 15, EXPERT_BYTES),
        Row("decoder, 32,768 long", plain, "example=decoder length=32768", 15),
        llama("Transformers Llama 8B", settings="size=8b", limit_s=15),
        llama("Transformers Llama 70B", settings="size=70b", limit_s=45, tiny_size=None),
        *(family(f"Transformers {name}", settings=f"size=full model={name}", limit_s=30) for name in FAMILIES),
        family("Transformers ResNet-50", settings="size=full model=resnet", limit_s=60, mesh="data=8", memory="4GB"),
        maxtext("MaxText 8B", settings="size=8b", limit_s=25),
        maxtext("MaxText 8B, flash", settings="size=8b attention=flash", limit_s=25),
        maxtext("MaxText 70B", settings="size=70b", limit_s=60, tiny_size=None),
        mixtral("MaxText Mixtral, dense", settings="size=mixtral capacity_factor=1.25"),
        mixtral("MaxText Mixtral, sparse", settings="size=mixtral sparse_matmul=True megablox=True"),
        maxtext("MaxText 8B, 32,768 long", settings="size=8b length=32768", limit_s=60, tiny_size=None),
        library("penzai", "penzai_llama.py")("Penzai Llama 8B", settings="size=8b"),
        library("recurrentgemma", "recurrent_gemma.py")("RecurrentGemma 9B", settings="size=9b"),
        library("mamba2_jax", "nnx_mamba2.py")("Mamba-2 2.7B", settings="size=2.7b"),
    ]
    for example, mesh in CHECKPOINTED_EXAMPLES.items():
        baseline = Row(example, EXAMPLES / f"{example}.py", "size=full", None, mesh=mesh)
        rows.append(Row(f"example {example}", plain, f"example={example}", 30, mesh=mesh, baseline=baseline))
    return rows


def plan(row: Row) -> dict:
    """Returns the figures of a row's plan, with its limits."""
    result = measure([MESHCUT, "plan", *row.arguments(row.mesh), "--memory", row.memory, "--json"])
    baseline = plan(row.baseline) if row.baseline else {}
    limit_step_s = CHECKPOINT_SLACK * baseline["predicted_step_s"] if baseline.get("fits") else None
    return result | {"limit_bytes": row.limit_bytes, "limit_step_s": limit_step_s, "limit_s": row.limit_s}


def passes_check(row: Row) -> bool:
    command = [MESHCUT, "check", *row.arguments("data=2,model=2", f"size={row.tiny_size}")]
    return subprocess.run(command, capture_output=True, check=False).returncode == 0


def misses(result: dict) -> list[str]:
    """Returns the limits that a row misses. Time comes last, and does not decide the exit code."""
    if not result["fits"]:
        return ["does not fit" if result["exit_code"] == 3 else f"exit code {result['exit_code']}"]
    found = {
        "check": result.get("passes_check") is False,
        "traffic": result["limit_bytes"] is not None and result["sent_bytes"] > result["limit_bytes"],
        "step": result["limit_step_s"] is not None and result["predicted_step_s"] > result["limit_step_s"],
        "time": result["limit_s"] is not None and result["wall_s"] > result["limit_s"],
    }
    return [name for name, is_missed in found.items() if is_missed]


def print_line(name: str, cells: list[str], verdict: str = "") -> None:
    print(f"{name:<30}" + "".join(f"{cell:>10}" for cell in cells) + f"  {verdict}", flush=True)


def print_row(name: str, result: dict) -> None:
    sizes = [amount(result.get(key)) for key in ("peak_bytes", "sent_bytes")]
    timed = ("predicted_step_s", "wall_s", "cpu_s", "limit_s")
    times = [f"{result[key]:,.0f} s" if result.get(key) else "-" for key in timed]
    missed = ", ".join(misses(result))
    checked = {True: "passes", False: "FAILS", None: "-"}[result.get("passes_check")]
    print_line(
        name, ["yes" if result["fits"] else "NO", *sizes, *times, checked], f"MISSED: {missed}" if missed else "met"
    )
    for rewrite in result.get("rewrites", ()):
        print(f"    {rewrite}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rows", nargs="*", help="plan only the rows whose names contain one of these")
    parser.add_argument("--check", action="store_true", help="also run `meshcut check` on the libraries' tiny sizes")
    parser.add_argument("--parallel", type=int, default=1, help="how many rows to plan at once")
    parser.add_argument("--json", type=Path, help="write the figures here")
    args = parser.parse_args()

    def run(row: Row) -> dict | None:
        if not importlib.util.find_spec(row.library):
            return None
        return plan(row) | ({"passes_check": passes_check(row)} if args.check and row.tiny_size else {})

    rows = [row for row in all_rows() if any(part in row.name for part in args.rows or [""])]
    print_line("", ["fits", "peak", "sent", "step", "plans in", "CPU time", "limit", "check"])
    results = {}
    with ThreadPoolExecutor(args.parallel) as pool:
        for row, result in zip(rows, pool.map(run, rows), strict=True):
            if result is None:
                print_line(row.name, [], f"left out: {row.library} is not installed")
                continue
            results[row.name] = result
            print_row(row.name, result)
    if args.json:
        args.json.write_text(json.dumps(results, indent=1) + "\n")
    sys.exit(any(set(misses(result)) - {"time"} for result in results.values()))


if __name__ == "__main__":
    main()
