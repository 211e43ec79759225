"""Estimates the step of plain jobs on H100s, beside JAX as an expert would tune it. Nothing runs on a GPU.

Both sides are compiled by XLA for described H100s, with the same options. The *floor* is a roofline over the compiled
kernels, with communication free (peer/xla_estimates.py). Meshcut gets the plain code, and its modules include their
checksums. JAX gets the best of several choices of what to keep that fits in 32 GB.
"With waits" adds the time that the compiled order waits for its collectives, which is what Meshcut plans for.

It needs meshcut[cuda], and for the libraries' models published/requirements.txt.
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

from runs import MESHCUT

from meshcut.backends.accelerator.compiler import compile_module
from meshcut.hardware.catalogue import TARGETS

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE / "peer"))
import xla_estimates  # noqa: E402

CAP_GB = 32
COLUMNS = {
    "floor_s": "floor, s",
    "matmuls_s": "matmuls",
    "attention_s": "attention",
    "other_s": "the rest",
    "replayed_s": "with waits, s",
    "peak_gb": "peak, GB",
    "collectives": "collectives",
    "groups": "groups",
    "between_gb": "between machines, GB",
}


class Case(NamedTuple):
    """A row of the table, as the arguments of `meshcut plan` and of peer/jax_export.py."""

    name: str
    ours: str
    theirs: str
    kept: tuple[str, ...]
    """Each of these completes JAX's arguments."""
    library: str = "jax"


FSDP = "--mesh data=512,model=1"
ALONE = "--mesh data=1,model=1"
TUNED = "--expert fsdp --cudnn --keep "
CASES = [
    Case(
        "18B decoder on 512",
        "without_checkpoints.py --mesh data=64,model=8",
        f"../examples/decoder.py {FSDP} --set size=full {TUNED}",
        ("q k v", "q k v residual", "q k v mixed residual", "q k gate"),
    ),
    Case(
        "1B decoder, sequences of 8,192, on 1",
        f"without_checkpoints.py --set example=long_decoder {ALONE}",
        f"long_decoder.py {ALONE} {TUNED}",
        ("q k v", "q k residual", "q k v residual"),
    ),
    Case(
        "mixture of experts on 512",
        "without_checkpoints.py --set example=moe --mesh data=4,expert=64,model=2",
        "peer/expert_moe.py --mesh expert=64,data=8 --set keep=",
        ("attention+residual", "attention+residual+slots+hidden", "everything"),
    ),
    Case(
        "PyTorch's Llama 8B, from Transformers, on 512",
        "large/published.py --set name=llama-8b --set batch=1024 --set length=4096 --mesh data=512",
        f"peer/expert_llama.py {FSDP} --set model=llama --set keep=",
        ("q+k+v+residual", "q+k+v+residual+gate", "k+v+gate+up", "q+k+v+residual+gate+up"),
        "torch",
    ),
    Case(
        "MaxText's Llama 8B on 512",
        "published/maxtext_decoder.py --set size=8b --mesh data=512",
        f"peer/expert_llama.py {FSDP} --set model=llama --set keep=",
        ("q+k+v+residual", "q+k+v+residual+gate", "k+v+gate+up", "q+k+v+residual+gate+up"),
        "maxtext",
    ),
    Case(
        "Transformers' Gemma 8B on 512",
        "published/transformers_families.py --set model=gemma --set size=full --mesh data=512",
        f"peer/expert_llama.py {FSDP} --set model=gemma --set keep=",
        ("q+k+v+residual+gate", "k+v+gate+up", "q+k+v+residual+gate+up"),
        "transformers",
    ),
    Case(
        "MaxText's Qwen3 8B on 512",
        "published/maxtext_decoder.py --set size=qwen3 --mesh data=512",
        f"peer/expert_llama.py {FSDP} --set model=qwen3 --set keep=",
        ("q+k+v+residual+gate", "k+v+gate+up", "v+residual+gate+up", "q+k+v+residual+gate+up"),
        "maxtext",
    ),
    Case(
        "Transformers' OPT 6.7B on 512",
        "published/transformers_opt.py --set size=7b --mesh data=512",
        f"peer/expert_llama.py {FSDP} --set model=opt --set keep=",
        ("q+k+v+up", "q+k+v+residual+up", "q+k+v+mixed+residual+up"),
        "transformers",
    ),
]


def estimate(command: list, arguments: str, is_causal: bool = False) -> dict[str, float]:
    """Has a command write a module, and returns the figures of what XLA compiles it to."""
    with tempfile.TemporaryDirectory() as folder:
        path = Path(folder) / "step.mlir"
        whole = [*command, *arguments.split(), "--stablehlo", path]
        if (done := subprocess.run(whole, cwd=HERE, capture_output=True, text=True)).returncode:
            sys.exit(f"{arguments} failed:\n{done.stderr[-2000:]}")
        module = path.read_text()
    devices = int(re.search(r"mhlo.num_partitions = (\d+)", module)[1])
    report = compile_module(module, TARGETS["h100"], devices, with_hlo=True)
    parts = xla_estimates.roofline_parts(report.hlo, is_causal)
    figures = parts | xla_estimates.gpu_collectives(report.hlo, devices)
    figures["replayed_s"] = xla_estimates.replayed_seconds(report.hlo, devices)
    return figures | {"floor_s": sum(parts.values()), "peak_gb": report.device_bytes / 1e9}


def table_line(name: str, system: str, figures: dict[str, float]) -> str:
    cells = (format(figures[key], ".3f" if key.endswith("_s") else ",.1f").removesuffix(".0") for key in COLUMNS)
    return " | ".join(["", name, system, *cells, ""]).strip()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pattern", nargs="?", default="", help='chooses cases by name, such as "18B"')
    parser.add_argument("--only", choices=["meshcut", "jax"])
    parser.add_argument("--parallel", type=int, default=2)
    parser.add_argument("--json", type=Path)
    args = parser.parse_args()
    plan = [MESHCUT, "plan", "--target", "h100", "--memory", f"{CAP_GB}GB"]
    export = [sys.executable, "peer/jax_export.py", "--platform", "cuda"]
    print("Every figure is an estimate from the compiled module.\n")
    print(
        " | ".join(["", "job", "system", *COLUMNS.values(), ""]).strip(), "|---|---|" + "--:|" * len(COLUMNS), sep="\n"
    )
    results = {}
    with ThreadPoolExecutor(args.parallel) as pool:
        for case in (each for each in CASES if re.search(args.pattern, each.name)):
            if not importlib.util.find_spec(case.library):
                print(f"| {case.name} | left out, because {case.library} is not installed |")
                continue
            ours = args.only != "jax" and pool.submit(estimate, plan, case.ours, is_causal=True)
            choices = case.kept if args.only != "meshcut" else ()
            tried = {f"JAX, keeping {kept}": pool.submit(estimate, export, case.theirs + kept) for kept in choices}
            theirs = {system: future.result() for system, future in tried.items()}
            shown = {"Meshcut": ours.result()} if ours else {}
            results[case.name] = shown | theirs
            fitting = (each for each in theirs.items() if each[1]["peak_gb"] <= CAP_GB)
            shown.update(sorted(fitting, key=lambda each: each[1]["floor_s"])[:1])
            print(*(table_line(case.name, *each) for each in shown.items()), sep="\n", flush=True)
    if args.json:
        args.json.write_text(json.dumps(results, indent=1) + "\n")


if __name__ == "__main__":
    main()
