"""Loads a Llama of 3.7 GB on eight workers, takes a step, exports it, and prints the most that any process held.

python benchmarks/pytorch/memory.py SCRATCH_DIR [--memory 1.5GB] [--set trained=lm_head]
"""

import contextlib
import shutil
import subprocess
import sys
import time
from pathlib import Path

import psutil


def build(mesh, folder, trained=""):
    import torch
    from transformers import AutoModelForCausalLM

    import meshcut.torch

    def make():
        model = AutoModelForCausalLM.from_pretrained(folder).train()
        for name, weight in model.named_parameters():
            weight.requires_grad_(name.startswith(trained))
        return model, torch.optim.SGD(model.parameters(), lr=1e-3)

    def step(model, optimizer, ids):
        loss = model(ids, labels=ids).loss
        loss.backward()
        optimizer.step()
        optimizer.zero_grad()
        return {"loss": loss}

    return meshcut.torch.job(mesh, make, step, torch.arange(128).view(8, 16), batch_size=8)


def publish(folder):
    import torch
    from transformers import AutoModelForCausalLM, LlamaConfig

    config = LlamaConfig(hidden_size=2048, intermediate_size=7168, num_hidden_layers=28, num_attention_heads=16)
    AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16).save_pretrained(folder, max_shard_size="1GB")


def peaks_of(*arguments):
    """Runs a command of Meshcut's, and returns the kernel's high-water mark of each of its processes, in GB."""
    command, peaks = psutil.Popen([sys.executable, "-m", "meshcut.cli", *map(str, arguments)]), {}
    while command.poll() is None:
        with contextlib.suppress(psutil.Error, OSError, IndexError):
            for process in (command, *command.children(recursive=True)):
                status = Path(f"/proc/{process.pid}/status").read_text()
                peaks[process.pid] = process.name(), round(int(status.split("VmHWM:")[1].split()[0]) * 1024 / 1e9, 2)
        time.sleep(0.1)
    assert command.returncode == 0
    return sorted(peaks.values(), key=lambda each: -each[1])


if __name__ == "__main__":
    model, run, out = (Path(sys.argv[1], name) for name in ("model", "run", "out"))
    if sys.argv[2:] == ["--publish"]:
        sys.exit(publish(model))
    if not model.exists():
        subprocess.run([sys.executable, *sys.argv[:2], "--publish"], check=True)
    print(f"The model has {sum(file.stat().st_size for file in model.iterdir()) / 1e9:.2f} GB.")
    flags = ["--mesh", "data=8", "--set", f"folder={model}", "--steps", 1, "--run-dir", run, *sys.argv[2:]]
    print("train:", peaks_of("train", __file__, *flags))
    shutil.rmtree(model)
    print("export:", peaks_of("export", run, out, "--huggingface"))
