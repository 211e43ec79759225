"""Times the fine-tuning example from its command to the end of its first step, and its loop in eager PyTorch.

    python benchmarks/pytorch/starts.py [--workers 8]

Run it twice, since the first start fills the cache.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

EXAMPLE = Path(__file__).parents[2] / "examples" / "pytorch" / "fine_tune.py"
EAGER = """
import runpy, sys, time, types
sys.modules["meshcut"] = meshcut = types.ModuleType("meshcut")
sys.modules["meshcut.torch"] = meshcut.torch = types.SimpleNamespace(job=lambda *parts, **_: parts)
_, make, step, rows, _ = runpy.run_path(sys.argv[1])["build"]({})
step(*make(), rows[:8].contiguous())
print(time.time())
"""


def main() -> None:
    """Prints both times."""
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--workers", type=int, default=8)
    flags = ["--mesh", f"data={parser.parse_args().workers}", "--steps", "1"]
    with tempfile.TemporaryDirectory() as folder:
        command, began = (
            [sys.executable, "-m", "meshcut.cli", "train", EXAMPLE, *flags, "--run-dir", folder],
            time.time(),
        )
        subprocess.run(command, check=True, capture_output=True)
        events = {
            each["event"]: each for each in map(json.loads, Path(folder, "events.jsonl").read_text().splitlines())
        }
    print(f"Meshcut {events['step']['time'] - began:.1f} s, digest {events['commit']['digest']}")
    began = time.time()
    ended = subprocess.run([sys.executable, "-c", EAGER, EXAMPLE], check=True, capture_output=True).stdout
    print(f"eager PyTorch {float(ended) - began:.1f} s")


if __name__ == "__main__":
    main()
