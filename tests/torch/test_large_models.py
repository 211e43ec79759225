"""What a user of a large published model waits for, and is told."""

import numpy as np
import pytest
import torch
import transformers

import meshcut.torch
from meshcut.errors import DoesNotFit
from meshcut.frontend.trace import trace_job


def test_a_state_that_cannot_fit_is_refused_as_soon_as_it_is_known():
    def job(steps):
        def make():
            model = torch.nn.Linear(1 << 15, 1 << 15, bias=False)
            return model, torch.optim.AdamW(model.parameters())

        def step(model, optimizer, x):
            model(x).sum().backward()
            optimizer.step()
            steps()
            return {}

        return meshcut.torch.job({"data": 2}, make, step, lambda n: np.ones((2, 1 << 15), np.float32))

    with pytest.raises(DoesNotFit, match=r"its weights alone would need 2.1 GB a device"):
        meshcut.plan(job(lambda: pytest.fail("the step was recorded")), memory="2GB")
    with pytest.raises(DoesNotFit, match=r"its optimizer's state alone would need 6.4 GB(.|\n)*Try 8 devices"):
        meshcut.plan(job(lambda: None), memory="5GB")


def test_no_operation_is_charged_to_a_decorator():
    def make():
        sizes = {"hidden_size": 16, "intermediate_size": 16, "num_attention_heads": 2, "num_hidden_layers": 1}
        model = transformers.LlamaForCausalLM(transformers.LlamaConfig(vocab_size=32, **sizes))
        return model, torch.optim.SGD(model.parameters(), 0.1)

    def step(model, optimizer, ids):
        model(ids, labels=ids).loss.backward()
        optimizer.step()
        return {}

    graph = trace_job(meshcut.torch.job({"data": 2}, make, step, lambda n: np.zeros((2, 4), int)))["step"].graph
    files = {frame.file.rpartition("/")[2] for op in graph.walk() for frame in op.source.stack}
    assert "modeling_llama.py" in files and files.isdisjoint({"deprecation.py", "generic.py", "modeling_layers.py"})
