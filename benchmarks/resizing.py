"""Measures what a resize costs, and the throughput that is left while one machine is missing.

    python benchmarks/resizing.py --machines 8 --batch 448

Each machine is an agent with one worker, on a core of its own. One is killed, and later started again. The run's last
commit must then equal that of a replay of its meshes. With fewer cores than machines, the throughput means nothing.
"""

import argparse
import contextlib
import itertools
import math
import os
import socket
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

import psutil
from runs import MESHCUT, WrongAnswer, last_json_line, read_events

from meshcut import rpc

JOB = Path(__file__).with_name("scaled_decoder.py")
SHRINK_AFTER_S = 5.0


class Machines(contextlib.ExitStack):
    """A run on this host."""

    def __init__(self, folder: Path, engine: str) -> None:
        super().__init__()
        self.run_dir = folder / "run"
        rpc.Secret.generate().write(folder / "secret")
        with socket.create_server(("127.0.0.1", 0)) as probe:
            self.address = f"127.0.0.1:{probe.getsockname()[1]}"
        self._flags = [f"--run-dir={self.run_dir}", f"--secret-file={folder / 'secret'}", f"--engine={engine}"]

    def start(self, *arguments: str, core: int | None = None) -> psutil.Popen:
        pinned = [] if core is None else ["taskset", "-c", str(core)]
        command = [*pinned, MESHCUT, *arguments, *self._flags, f"--coordinators={self.address}"]
        self.callback(kill, process := psutil.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL))
        return process

    def await_events(self, kind: str, since: float = 0.0, count: int = 1) -> list[dict]:
        for _ in range(3000):
            if len(found := [event for event in self.events(kind) if event["time"] > since]) >= count:
                return found
            time.sleep(0.2)
        raise TimeoutError(f"no `{kind}` event")

    def events(self, kind: str) -> list[dict]:
        return [event for event in read_events(self.run_dir / "events.jsonl") if event["event"] == kind]

    def time_steps(self, since: float, count: int) -> tuple[float, float]:
        """Returns the median time of the next steps, and when the first of them would have begun at that pace."""
        ends = [event["time"] for event in self.await_events("step", since, count + 1)]
        step_s = statistics.median(after - before for before, after in itertools.pairwise(ends))
        return step_s, ends[0] - step_s


def kill(command: psutil.Popen) -> None:
    with contextlib.suppress(psutil.NoSuchProcess):
        for process in (command, *command.children(recursive=True)):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()


def measure(folder: Path, args: argparse.Namespace) -> None:
    count, cores = (
        args.machines,
        list(itertools.islice(itertools.cycle(sorted(os.sched_getaffinity(0))), args.machines)),
    )
    job = [str(JOB), f"--mesh=data={count},model=1", f"--set=size={args.size}", "--memory=none", "--json"]
    job += [f"--set=sequences_per_machine={args.batch // count}"]
    with Machines(folder, args.engine) as run:

        def agent(number: int) -> psutil.Popen:
            return run.start("agent", "--workers=1", f"--machine=host{number}", core=cores[number])

        agents = list(map(agent, range(count)))
        flags = [f"--listen={run.address}", f"--min-workers={count - 1}", f"--shrink-after={SHRINK_AFTER_S}"]
        train = run.start("train", *job, *flags, "--workers=0", "--steps=1000000")
        (planned,) = run.await_events("planned")
        whole_s, _ = run.time_steps(planned["time"], args.steps)

        lost_at = time.time()
        kill(agents[0])
        (shrunk,) = run.await_events("resized")
        smaller_s, went_on_at = run.time_steps(shrunk["time"], args.steps)

        agent(0)
        (grown,) = run.await_events("resized", shrunk["time"])
        paused_at = max(event["time"] for event in run.events("step") if event["time"] < grown["time"])
        again_s, grew_at = run.time_steps(grown["time"], args.steps)
        train.terminate()
        result = last_json_line(train.communicate()[0].decode())

    replay = [MESHCUT, "train", *job, f"--engine={args.engine}", f"--steps={result['committed_step']}"]
    replay += [f"--run-dir={folder / 'replay'}", f"--meshes-from={run.run_dir}"]
    replayed = last_json_line(subprocess.check_output(replay, text=True, stderr=subprocess.DEVNULL))
    if replayed["state_digest"] != result["state_digest"]:
        raise WrongAnswer("a replay of the run's meshes ended in another state")
    print(
        f"{count} machines take {whole_s:.3f} s a step, and {again_s:.3f} s after growing. "
        f"{math.prod(shrunk['mesh'].values())} take {smaller_s:.3f} s, or {min(whole_s, again_s) / smaller_s:.1%} "
        f"of the throughput (predicted {planned['throughput']:.1%}, ideal {1 - 1 / count:.1%}). Shrinking cost "
        f"{went_on_at - lost_at - SHRINK_AFTER_S:.1f} s beyond --shrink-after, and growing {grew_at - paused_at:.1f} s."
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--machines", type=int, default=8)
    parser.add_argument("--batch", type=int, default=448)
    parser.add_argument("--size", default="tiny", help="one of those of examples/decoder.py")
    parser.add_argument("--steps", type=int, default=60, help="to time on each mesh")
    parser.add_argument("--engine", default="native")
    os.environ["MESHCUT_REHEARSAL"] = "1"  # The temporary folder may be in memory.
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as name:
        measure(Path(name), parser.parse_args())
