"""Fine-tunes published weights on real text through a kill, and compares each loss with a plain loop on one device.

    hf download HuggingFaceTB/SmolLM2-135M-Instruct --local-dir smol
    python benchmarks/real_input.py smol

The job is examples/finetune.py, on four workers. The text is Python's reference manual, which is tokenised into
Megatron's format. It needs meshcut[tokenize], and about 12 GB of memory. It exits with 1 if the losses differ.
"""

import argparse
import json
import os
import signal
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from pydoc_data.topics import topics

import numpy as np

JOB = Path(__file__).resolve().parents[1] / "examples" / "finetune.py"
MESHCUT = sys.executable, "-m", "meshcut.cli"
KILL_AFTER = 12
TOLERANCE = 2e-3
"""The relative difference that a loss may have. One step of bfloat16 is 4e-3 to 8e-3."""


def write_megatron(prefix: Path, documents: list[np.ndarray]) -> None:
    """Writes int32 tokens, as Megatron does for a large vocabulary, so that only the index tells how to read them."""
    lengths = np.array([len(each) for each in documents], "<i4")
    offsets = 4 * (np.cumsum(lengths, dtype="<i8") - lengths)
    header = b"MMIDIDX\0\0" + struct.pack("<QBQQ", 1, 4, len(documents), len(documents) + 1)
    tables = lengths, offsets, np.arange(len(documents) + 1, dtype="<i8")
    prefix.with_suffix(".idx").write_bytes(header + b"".join(table.tobytes() for table in tables))
    np.concatenate(documents).astype("<i4").tofile(prefix.with_suffix(".bin"))


def manual_as_tokens(model: Path, folder: Path) -> list[np.ndarray]:
    """Returns the tokens of each topic, which end with the separator."""
    (text := folder / "manual.jsonl").write_text("".join(json.dumps({"text": each}) + "\n" for each in topics.values()))
    subprocess.run([*MESHCUT, "tokenize", text, folder / "tokens", "--tokenizer", model], check=True)
    tokens = np.load(folder / "tokens" / "tokens-00000.npy")
    return np.split(tokens, np.flatnonzero(tokens == tokens[-1])[:-1] + 1)


def read_events(run_dir: Path, kind: str) -> list[dict]:
    file = run_dir / "events.jsonl"
    events = map(json.loads, file.read_text().split("\n")[:-1] if file.exists() else [])
    return [event for event in events if event["event"] == kind]


def train_through_a_kill(settings: dict[str, str], run_dir: Path, steps: int, flags: list[str]) -> dict:
    """Kills a worker once `KILL_AFTER` steps are done, and returns the run's figures."""
    command = [*MESHCUT, "train", str(JOB), "--mesh", "data=4", "--steps", str(steps)]
    command += [f"--set={key}={value}" for key, value in settings.items()]
    command += ["--init-from", f"params={settings['model']}", "--run-dir", str(run_dir), "--json", *flags]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as train:
        while train.poll() is None and len(read_events(run_dir, "step")) < KILL_AFTER:
            time.sleep(0.01)
        killed_at = time.time()
        if train.poll() is None:
            os.kill(read_events(run_dir, "worker_started")[1]["pid"], signal.SIGKILL)
        output = train.communicate()[0]
    if train.returncode:
        sys.exit(f"meshcut train exited with {train.returncode}.")
    resumes = [event for event in read_events(run_dir, "resume") if event["time"] > killed_at]
    if not resumes:
        sys.exit("The run ended before the kill could interrupt it. Ask for more steps.")
    return json.loads(output.splitlines()[-1]) | {
        "resumed_from": resumes[0]["step"],
        "resumed_after_s": resumes[0]["time"] - killed_at,
        "losses": [(event["step"], event["metrics"]["loss"]) for event in read_events(run_dir, "step")],
    }


def plain_loop(settings: dict[str, str], steps: int) -> tuple[list[float], float]:
    """Returns the losses and the median step time on one device, from weights that the safetensors library loads."""
    import jax
    from safetensors.flax import load_file

    sys.path.insert(0, str(JOB.parent))
    from finetune import build, cast

    job, losses, seconds = build({"data": 1}, **settings), [], []
    weights = {name: w for file in Path(settings["model"]).glob("*.safetensors") for name, w in load_file(file).items()}
    state = {"params": cast(weights, "bfloat16"), "master": cast(weights, "float32")}
    state["opt"] = jax.jit(lambda key: job.init(key)["opt"])(jax.random.key(0))
    step = jax.jit(job.step, donate_argnums=0)
    for number in range(steps):
        began = time.monotonic()
        state, metrics = step(state, jax.tree.map(np.asarray, job.batch(number)))
        losses.append(float(metrics["loss"]))
        seconds.append(time.monotonic() - began)
    return losses, float(np.median(seconds))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("model", type=Path, help="a folder with a Llama's configuration, weights and tokenizer")
    parser.add_argument("--tokens", help="token files to use in place of the manual")
    parser.add_argument("--steps", type=int, default=20)
    parser.add_argument("--json", type=Path, help="write the figures here")
    args, flags = parser.parse_known_args()  # Any other flag is for `meshcut train`.
    with tempfile.TemporaryDirectory(dir=".", prefix="real-input-") as folder:
        settings = {"model": str(args.model), "tokens": args.tokens or f"{folder}/manual"}
        if not args.tokens:
            write_megatron(Path(settings["tokens"]), manual_as_tokens(args.model, Path(folder)))
        figures = train_through_a_kill(settings, Path(folder, "run"), args.steps, flags)
        wanted, figures["plain_step_s"] = plain_loop(settings, args.steps)
    print("step   meshcut   one device")
    for step, loss in figures["losses"]:
        print(f"{step:4}  {loss:8.5f}  {wanted[step - 1]:11.5f}")
    worst = max(abs(loss / wanted[step - 1] - 1) for step, loss in figures["losses"])
    print(f"After the kill it went on from step {figures['resumed_from']}, in {figures['resumed_after_s']:.1f} s.")
    print(f"A step takes {figures['median_step_s']:.2f} s, against {figures['plain_step_s']:.2f} s on one device.")
    print(f"The losses differ by at most {worst:.1e} of their size.")
    if args.json:
        args.json.write_text(json.dumps(figures | {"plain_losses": wanted, "worst_difference": worst}))
    sys.exit(not all(abs(loss / wanted[step - 1] - 1) <= TOLERANCE for step, loss in figures["losses"]))


if __name__ == "__main__":
    main()
