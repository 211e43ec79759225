"""The jobs of these tests, and the lines in them."""

from pathlib import Path

JAX_JOB, TORCH_JOB = (Path(__file__).with_name(name) for name in ("jax_job.py", "torch_job.py"))


def line_of(comment: str, path: Path = JAX_JOB) -> int:
    return next(at for at, line in enumerate(path.read_text().splitlines(), 1) if line.endswith(f"  # {comment}"))
