"""Trains examples/pytorch/pretrain.py twice, and exits with 1 unless the two runs end with the same digest.

    python benchmarks/mixture_history.py SCRATCH_DIR [--name MODEL] [--steps 4] [--length 256]

One run is on several machines, which are processes here. One of those is killed, and comes back. The run is then
stopped, and takes `--steps` more with other weights. The other run is undisturbed, on one machine, and has that change
of weights in its feed.
"""

import argparse
import contextlib
import json
import secrets
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import psutil

from meshcut.runtime import read_events

EXAMPLE = Path(__file__).resolve().parent.parent / "examples" / "pytorch" / "pretrain.py"
NEVER = 10**6


@contextlib.contextmanager
def started(*arguments: Any) -> Iterator[psutil.Popen]:
    process = psutil.Popen([sys.executable, "-m", "meshcut.cli", *map(str, arguments)], stdout=subprocess.PIPE)
    try:
        yield process
    finally:
        kill(process)
        process.communicate()


def kill(process: psutil.Popen) -> None:
    with contextlib.suppress(psutil.NoSuchProcess):
        for each in [process, *process.children(recursive=True)]:
            with contextlib.suppress(psutil.NoSuchProcess):
                each.kill()


def result_of(command: psutil.Popen) -> dict[str, Any]:
    output = command.stdout.read()
    if command.wait() not in (0, 128 + signal.SIGINT):
        sys.exit(f"meshcut train has exited with {command.returncode}.")
    return json.loads(output.splitlines()[-1])


def events(run: Path, kind: str) -> list[dict[str, Any]]:
    return [event for event in read_events(run) if event["event"] == kind] if (run / "events.jsonl").exists() else []


def await_event(command: psutil.Popen, run: Path, kind: str, since: float) -> float:
    """Returns the time of the next event of a kind."""
    while command.poll() is None:
        if times := [event["time"] for event in events(run, kind) if event["time"] >= since]:
            return times[0]
        time.sleep(0.02)
    sys.exit(f"meshcut train has exited with {command.returncode} before a {kind}.")


class Trial:
    """Starts the commands of both runs."""

    def __init__(self, options: argparse.Namespace) -> None:
        self._options, self._folder = options, options.folder
        self._secret = self._folder / "secret"
        self._secret.touch(0o600)
        self._secret.write_text(secrets.token_hex(32))

    def train(self, run: Path, steps: int, *flags: Any, **settings: Any) -> Any:
        options = self._options
        settings |= {"name": options.name, "corpus": self._folder / "corpus", "length": options.length}
        flags += tuple(f"--set={key}={value}" for key, value in settings.items())
        flags += ("--mesh", f"data={options.machines}", "--workers-per-machine", 1, "--steps", steps, "--seed", 7)
        flags += ("--commit-every", options.commit_every, "--keep", 1, "--rehearsal", "--json")
        return started("train", EXAMPLE, "--run-dir", run, *flags)

    def on_machines(self, run: Path, steps: int, *flags: Any, is_rough: bool = False, **settings: Any) -> Any:
        with socket.create_server(("127.0.0.1", 0)) as free:
            address = f"127.0.0.1:{free.getsockname()[1]}"
        agent = ("agent", "--coordinators", address, "--secret-file", self._secret, "--run-dir", run, "--workers", 1)
        flags += ("--listen", address, "--secret-file", self._secret)
        with contextlib.ExitStack() as stack:
            command = stack.enter_context(self.train(run, steps, *flags, **settings))
            agents = [stack.enter_context(started(*agent, "--rehearsal")) for _ in range(self._options.machines - 1)]
            if is_rough:
                await_event(command, run, "commit", since=0)
                killed_at = time.time()
                kill(agents[-1])
                stack.enter_context(started(*agent, "--rehearsal"))
                await_event(command, run, "commit", await_event(command, run, "resume", killed_at))
                command.send_signal(signal.SIGINT)
            return result_of(command)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--name", default="HuggingFaceTB/SmolLM2-135M-Instruct")
    for flag, default in {"steps": 4, "length": 256, "machines": 4, "commit-every": 2}.items():
        parser.add_argument(f"--{flag}", type=int, default=default)
    options = parser.parse_args()
    subprocess.run([sys.executable, EXAMPLE, options.folder / "corpus", options.name], check=True)
    trial, calm, rough = Trial(options), options.folder / "undisturbed", options.folder / "disturbed"
    change = trial.on_machines(rough, NEVER, is_rough=True, code_share=0.25, late_from=NEVER)["committed_step"]
    steps = change + options.steps
    disturbed = trial.on_machines(rough, steps, "--allow-change", "data", code_share=0.6, late_from=NEVER)
    history = {"aborts": len(events(rough, "abort")), "resumes": [each["step"] for each in events(rough, "resume")]}
    shutil.rmtree(rough)
    with trial.train(calm, steps, code_share=0.25, late_from=change, late_share=0.6) as command:
        undisturbed = result_of(command)
    history["losses"] = [round(event["metrics"]["loss"], 4) for event in events(calm, "step")][-12:]
    digests = {"disturbed": disturbed["state_digest"], "undisturbed": undisturbed["state_digest"]}
    print(json.dumps(digests | {"steps": steps, "new_weights_from": change} | history))
    sys.exit(len(set(digests.values())) != 1)


if __name__ == "__main__":
    main()
