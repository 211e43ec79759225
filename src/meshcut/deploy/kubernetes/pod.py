"""The program that each pod runs. It takes the role of the pod's index, and passes SIGTERM on to that command.

Its exit code tells the Job controller what to do. A pod that fails is replaced, since the fault may be its node's. But
a coordinator that reports an error while no other is running exits with `RUN_FAILED`, and that fails the Job.
"""

import argparse
import contextlib
import gzip
import hmac
import os
import signal
import subprocess
import sys

import msgspec

from meshcut import commits
from meshcut.deploy.kubernetes.image import check_image
from meshcut.deploy.kubernetes.volume import await_run
from meshcut.deploy.mandate import Mandate, create_run
from meshcut.deploy.orders import Orders, secret_in_memory
from meshcut.deploy.roles import Report, Roles, is_listening, parser_for, say
from meshcut.errors import MeshcutError
from meshcut.project.submitted import SubmittedCode
from meshcut.rpc import Address
from meshcut.runtime.os.addresses import open_listener

RUN_FAILED = 70
INDEX_VARIABLE = "JOB_COMPLETION_INDEX"
ADDRESS_VARIABLE = "POD_IP"
PROJECT_KEY = "source-0"
"""The name under which the Secret has the compressed copy of the project."""
NODE_VARIABLE = "NODE_NAME"
PREDECESSOR_VARIABLES = {"FAILED_PODS": "failure-count", "EVICTED_PODS": "ignored-failure-count"}
"""The variables that hold Kubernetes' counts of the pods which have had this one's index before it."""


def start(args: argparse.Namespace) -> subprocess.Popen[bytes]:
    """Starts this pod's command. A coordinator listens on the pod's own address, whose name may not resolve yet."""
    index, host, node = int(os.environ[INDEX_VARIABLE]), os.environ[ADDRESS_VARIABLE], os.environ[NODE_VARIABLE]
    own = _own_address(args)
    roles = Roles(tuple(args.train), args.run_dir, args.engine, args.workers)
    command = roles.command(args.coordinators, own, f"{node}.{index}")
    command += ["--failure-domain", node, "--host", host]
    command += ["--secret-file", secret_in_memory(args.secret_file.read_bytes())]
    if own is None:
        return Orders(arguments=command).start()
    packed = gzip.decompress(args.secret_file.with_name(PROJECT_KEY).read_bytes())
    code = msgspec.msgpack.decode(packed, type=SubmittedCode)
    orders = Orders(arguments=command, code=code, mandate=Mandate(args.run_id, _mark(args)))
    return orders.start(listener=open_listener(Address(host, Address.parse(own).port)))


def run(args: argparse.Namespace) -> int:
    """Runs the command to its end, and returns the pod's exit code."""
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))  # A first process has no default action.
    try:
        if args.creates and _is_very_first():
            create_run(commits.storage_of(args.run_dir))
        found = await_run(args.run_dir)
        args.run_id = args.run_id or found
        check_image(args.run_dir, _mark(args))
    except MeshcutError as error:
        say(str(error))
        code = error.exit_code
    else:
        code = _wait_for(start(args))
    own = _own_address(args)
    if own and Report(code).is_diagnosis and not any(is_listening(one) for one in args.coordinators if one != own):
        say(f"this coordinator ended with {code}, and no other is running, so the Job fails.")
        return RUN_FAILED
    return code if code >= 0 else 128 - code


def _is_very_first() -> bool:
    """Returns whether this is the one pod 0 that the user's own command has made, and no replacement for it."""
    return not any(int(os.environ.get(name) or 0) for name in (INDEX_VARIABLE, *PREDECESSOR_VARIABLES))


def _mark(args: argparse.Namespace) -> str:
    """Returns what tells this Job from the run's others, even if the user applies the same manifest again."""
    return hmac.digest(args.secret_file.read_bytes(), f"Job of {args.submitted_at}".encode(), "sha256")[:8].hex()


def _wait_for(process: subprocess.Popen[bytes]) -> int:
    """Returns the command's exit code. If a pod that is taken away could not commit, the Job has not failed."""
    was_stopped = False

    def pass_on(number: int, _: object) -> None:
        nonlocal was_stopped
        was_stopped = True
        with contextlib.suppress(ProcessLookupError):
            os.kill(process.pid, number)

    signal.signal(signal.SIGTERM, pass_on)
    while (ended := os.wait())[0] != process.pid:  # A container's first process inherits every orphan.
        pass
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    code = os.waitstatus_to_exitcode(ended[1])
    return 128 + signal.SIGTERM if was_stopped and code == 1 else code


def _own_address(args: argparse.Namespace) -> str | None:
    return dict(enumerate(args.coordinators)).get(int(os.environ[INDEX_VARIABLE]))


def main() -> int:
    """Reads the arguments that manifests.py has written, and runs the pod."""
    parser = parser_for("Runs inside a pod.")
    parser.add_argument("--coordinators", type=lambda text: text.split(","), required=True)
    parser.add_argument("--submitted-at", type=float)
    parser.add_argument("--run-id", default="")
    parser.add_argument("--creates", action="store_true", help="the first pod 0 does `meshcut init` for the user")
    try:
        return run(parser.parse_args())
    except MeshcutError as error:
        say(str(error))
        return error.exit_code


if __name__ == "__main__":
    sys.exit(main())
