import pytest


@pytest.fixture(autouse=True, scope="session")
def one_thread():
    """Otherwise each of eager PyTorch's tiny operations waits for a thread on every core, and the cores are busy."""
    pytest.importorskip("torch").set_num_threads(1)


@pytest.fixture(autouse=True)
def with_seeds_put_back():
    """A seed that one test sets would reach the jobs of the next."""
    from meshcut.frontend.torch.state.seeds import keeping_seeds

    with keeping_seeds():
        yield
