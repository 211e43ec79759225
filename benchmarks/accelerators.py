"""Plans full-size jobs for accelerators with their own compilers, and puts the decoder beside JAX's expert styles.

It needs meshcut[cuda,tpu] and no device, so nothing runs: times and cycles are XLA's estimates, and the roofline
is a floor that owes nothing to those. Both sides get the same compiler options. It exits with 1 if a gate fails,
which is a plan that does not fit in 32 GB, or a module that does not send what its plan says.
"""

import argparse
import importlib.util
import json
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from runs import EXAMPLES, MESHCUT

from meshcut.backends.accelerator.compiler import compile_module
from meshcut.hardware.catalogue import TARGETS

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE / "peer"))
import hlo_traffic  # noqa: E402
import xla_estimates  # noqa: E402

DEVICES, CAP_BYTES, GB = 512, 32e9, 1e9
BYTES_TOLERANCE = 0.02
COMPARED_TARGETS = ("h100", "tpu-v4")
EXPERT_STYLES = [("fsdp", "data=512,model=1"), ("sequence", "data=64,model=8"), ("maxtext", "data=64,model=8")]
KEPT = ("q", "q k", "q k v", "residual", "q residual")
KEPT_WITH_CUDNN = ("q k v", "q k v residual", "q k v mixed residual")
"""What FSDP on GPUs may keep and not recompute. The best choice that fits the cap is the one to beat."""


class Row(NamedTuple):
    name: str
    target: str
    job: Path
    mesh: str = "data=64,model=8"
    setting: str = "size=full"
    expert_style: str | None = None
    """If this is set, JAX partitions the job in place of Meshcut."""
    expert_flags: str = ""
    is_compared: bool = False
    library: str = "jax"


def all_rows() -> list[Row]:
    decoder, rows = EXAMPLES / "decoder.py", []
    for target in [name for name, each in TARGETS.items() if each.accelerator]:
        rows.append(Row("decoder", target, decoder, is_compared=target in COMPARED_TARGETS))
        plain = Row("decoder, no checkpoint", target, HERE / "without_checkpoints.py", setting="example=decoder")
        rows.append(plain._replace(is_compared=target == "h100"))
    for target in COMPARED_TARGETS:
        rows += [
            Row("gqa_lm", target, EXAMPLES / "gqa_lm.py"),
            Row("moe", target, EXAMPLES / "moe.py", "data=4,expert=64,model=2"),
            Row("vit", target, EXAMPLES / "vit.py", "data=128,model=4"),
            Row("MaxText 8B", target, HERE / "published/maxtext_decoder.py", setting="size=8b", library="maxtext"),
            *(
                Row(f"decoder in JAX, {style}", target, decoder, mesh, expert_style=style, is_compared=True)
                for style, mesh in EXPERT_STYLES
            ),
        ]
    for attention, flag, choices in ("", "", KEPT), (" with cuDNN", "--cudnn", KEPT_WITH_CUDNN):
        for kept in choices:
            name, flags = f"decoder in JAX, fsdp{attention}, keeping {kept}", f"{flag} --keep {kept}"
            rows.append(Row(name, "h100", decoder, "data=512,model=1", "size=full", "fsdp", flags, is_compared=True))
    return rows


def measure(row: Row) -> dict:
    """Returns a row's figures, or its error."""
    if not importlib.util.find_spec(row.library):
        return {"left_out": f"{row.library} is not installed"}
    with tempfile.TemporaryDirectory() as folder:
        path = Path(folder) / "step.mlir"
        if row.expert_style:
            flags = [
                *row.expert_flags.split(),
                "--expert",
                row.expert_style,
                "--platform",
                TARGETS[row.target].platform,
            ]
            command = [sys.executable, HERE / "peer/jax_export.py", *flags]
        else:
            command = [MESHCUT, "plan", "--target", row.target, "--memory", "32GB", "--json"]
        job = [row.job, "--mesh", row.mesh, "--set", row.setting, "--stablehlo", path]
        done = subprocess.run([*command, *job], capture_output=True, text=True)
        if done.returncode:
            return {"error": done.stderr[-1500:]}
        module = path.read_text()
    figures = estimates(module, row.target) if row.is_compared else {}
    if not row.expert_style:
        figures |= json.loads(done.stdout.splitlines()[-1])
        figures["exported_bytes"] = hlo_traffic.exported_bytes(module, DEVICES)
    return figures


def estimates(module: str, target: str) -> dict:
    """Compiles a module, and returns what the compiler makes of it."""
    is_gpu = TARGETS[target].platform == "cuda"
    report = compile_module(module, TARGETS[target], DEVICES, True, xla_estimates.SCHEDULER_LOG if is_gpu else None)
    figures: dict[str, float] = {"peak_bytes": report.device_bytes}
    if not report.was_refused:
        figures["compiled_bytes"] = xla_estimates.sent_bytes(report.hlo, DEVICES)
        if is_gpu:
            figures["estimated_s"] = xla_estimates.gpu_seconds(report.hlo, report.log)
            figures["roofline_s"] = xla_estimates.roofline_seconds(report.hlo)
        else:
            figures["cycles"] = xla_estimates.tpu_cycles(report.hlo)
    return figures


def fails_a_gate(row: Row, figures: dict) -> bool:
    if row.expert_style or "left_out" in figures:
        return False
    if "error" in figures or figures["peak_bytes"] > CAP_BYTES:
        return True
    return abs(figures["exported_bytes"] - figures["sent_bytes"]) > BYTES_TOLERANCE * figures["sent_bytes"]


def table_line(row: Row, figures: dict) -> str:
    columns = {"peak_bytes": GB, "sent_bytes": GB, "exported_bytes": GB, "compiled_bytes": GB, "estimated_s": 1}
    columns |= {"roofline_s": 1, "cycles": 1e9}
    cells = [f"{figures[key] / unit:.2f}" if key in figures else "" for key, unit in columns.items()]
    note = figures.get("left_out") or figures.get("error") or ("FAILS A GATE" if fails_a_gate(row, figures) else "")
    return " | ".join(["", row.name, row.target, *cells, note]).strip()


def comparisons(results: dict[Row, dict]) -> list[str]:
    """Compares the decoder with the best of JAX's styles that fits the cap, for each figure separately."""
    lines = []
    goals = [
        ("h100", "estimated_s", 1.0),
        ("h100", "roofline_s", 1.0),
        ("tpu-v4", "cycles", 1.0),
        ("tpu-v4", "compiled_bytes", 0.7),
    ]
    for target, key, goal in goals:
        known = {row: each for row, each in results.items() if row.target == target and key in each}
        ours = [each[key] for row, each in known.items() if not row.expert_style]
        fitting = [row for row, each in known.items() if row.expert_style and each["peak_bytes"] <= CAP_BYTES]
        for peer, has_cudnn in ("JAX's best", False), ("JAX's best with cuDNN", True):
            theirs = [known[row][key] for row in fitting if ("--cudnn" in row.expert_flags) == has_cudnn]
            if ours and theirs:
                ratio = ours[0] / min(theirs)
                lines.append(f"{target}, {key}: {ratio:.3f} times {peer}, as an estimate. The goal is {goal}.")
    return lines


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pattern", nargs="?", default="", help='chooses rows by name and target, such as "moe h100"')
    parser.add_argument("--parallel", type=int, default=2)
    parser.add_argument("--json", type=Path)
    args = parser.parse_args()
    rows, results = [row for row in all_rows() if re.search(args.pattern, f"{row.name} {row.target}")], {}
    sizes = "peak, GB | sent, GB | in the module | once compiled"
    print(f"| job | target | {sizes} | XLA's estimate, s | roofline, s | 10^9 cycles |")
    print("|---|---|--:|--:|--:|--:|--:|--:|--:|")
    with ThreadPoolExecutor(args.parallel) as pool:
        for row, figures in zip(rows, pool.map(measure, rows), strict=True):
            results[row] = figures
            print(table_line(row, figures), flush=True)
    print("", *comparisons(results), sep="\n")
    if args.json:
        named = {f"{row.name} on {row.target}": figures for row, figures in results.items()}
        args.json.write_text(json.dumps(named, indent=1) + "\n")
    sys.exit(any(fails_a_gate(row, figures) for row, figures in results.items()))


if __name__ == "__main__":
    main()
