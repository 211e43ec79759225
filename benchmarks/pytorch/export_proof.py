"""Times the proof of an export beside the recording of the job, on models of their published sizes.

python -m benchmarks.pytorch.export_proof llama-70b [--lora] [--profile]

The published folder is a sparse file, so it takes no room. Nothing reads its weights.
"""

import argparse
import cProfile
import math
import pstats
import resource
import tempfile
import time
from pathlib import Path

import jax
import numpy as np
import peft
import torch
import transformers as hf

import meshcut.torch
from meshcut.commits.safetensors_header import encode_header

_SIZES = "hidden_size intermediate_size num_hidden_layers num_attention_heads num_key_value_heads".split()  # noqa: SIM905
MODELS = {
    "llama-8b": ("llama", (4096, 14336, 32, 32, 8), {}),
    "llama-70b": ("llama", (8192, 28672, 80, 64, 8), {}),
    "qwen3-235b": ("qwen3_moe", (4096, 12288, 94, 64, 4), {"num_experts": 128, "moe_intermediate_size": 1536}),
}


def publish(name: str, folder: Path) -> None:
    """Writes a model's config, and a file that has the header of its weights."""
    kind, sizes, more = MODELS[name]
    config = hf.AutoConfig.for_model(kind, vocab_size=128256, **dict(zip(_SIZES, sizes, strict=True)), **more)
    with torch.device("meta"):
        model = hf.AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16)
    tensors = hf.core_model_loading.revert_weight_conversion(model, model.state_dict())
    model.config.save_pretrained(folder)
    header = encode_header(((key, "bfloat16", tuple(x.shape)) for key, x in tensors.items()), {"format": "pt"})
    with open(folder / "model.safetensors", "wb") as file:
        file.write(header)
        file.truncate(len(header) + sum(2 * math.prod(x.shape) for x in tensors.values()))


def job_on(folder: Path, has_lora: bool) -> meshcut.Job:
    def make():
        model = hf.AutoModelForCausalLM.from_pretrained(folder).train()
        if has_lora:
            model = peft.get_peft_model(model, peft.LoraConfig(target_modules=["q_proj", "k_proj", "v_proj", "o_proj"]))
        return model, torch.optim.AdamW([each for each in model.parameters() if each.requires_grad])

    def step(model, optimizer, ids):
        (loss := model(ids, labels=ids, use_cache=False).loss).backward()
        optimizer.step()
        optimizer.zero_grad()
        return {"loss": loss}

    return meshcut.torch.job({"data": 8}, make, step, lambda _: np.ones((8, 2048), np.int64))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("model", choices=MODELS)
    parser.add_argument("--lora", action="store_true")
    parser.add_argument("--profile", action="store_true")
    arguments = parser.parse_args()

    def measured(title, function):
        start, result = time.process_time(), function()
        peak = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1e6
        print(f"{title}: {time.process_time() - start:.1f} s of CPU, peak so far {peak:.2f} GB", flush=True)
        return result

    with tempfile.TemporaryDirectory() as directory:
        publish(arguments.model, Path(directory))
        job = job_on(Path(directory), arguments.lora)
        measured("recording the job", lambda: jax.eval_shape(job.init, jax.random.key(0)))
        profile = cProfile.Profile()
        describe = (
            (lambda: profile.runcall(job.frontend.model_folder)) if arguments.profile else job.frontend.model_folder
        )
        folder = measured("describing the folder", describe)
    print(folder.problem or getattr(folder, "difference", "") or sorted(folder.weights))
    if arguments.profile:
        pstats.Stats(profile).sort_stats("cumulative").print_stats("meshcut", 45)


if __name__ == "__main__":
    main()
