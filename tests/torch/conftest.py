import contextlib
import zlib
from unittest import mock

import pytest


@pytest.fixture(autouse=True, scope="session")
def one_thread():
    """Otherwise each of eager PyTorch's tiny operations waits for a thread on every core, and the cores are busy."""
    pytest.importorskip("torch").set_num_threads(1)


@pytest.fixture(autouse=True)
def with_the_same_draws_on_every_run(request):
    """A seed that one test sets would reach the jobs of the next. One of 64 bits passes for PyTorch's own choice."""
    import torch

    from meshcut.frontend.torch.state.seeds import keeping_seeds

    with keeping_seeds():
        torch.default_generator.manual_seed(1 << 63 | zlib.crc32(request.node.nodeid.encode()))
        yield


@pytest.fixture(autouse=True, scope="session")
def one_fresh_process_for_all_exports(one_thread):
    """Each would take ten seconds to import the libraries."""
    from meshcut.frontend.torch.exports import elsewhere

    children, start = [], elsewhere.fresh_process

    def shared():
        if not (children and children[-1].is_alive):
            children.append(stack.enter_context(start()))
        return contextlib.nullcontext(children[-1])

    with contextlib.ExitStack() as stack, mock.patch.object(elsewhere, "fresh_process", shared):
        yield
