import pytest


@pytest.fixture(autouse=True, scope="session")
def one_thread():
    """Otherwise each of eager PyTorch's tiny operations waits for a thread on every core, and the cores are busy."""
    pytest.importorskip("torch").set_num_threads(1)
