"""Decides whether a machine may work for a coordinator. It only reads, so a machine that is refused changes nothing.

An agent opens each connection with `Hello`, and neither side's state machine hears of the other until the machine has
checked the `Welcome` that comes back. A `meshcut train` with standbys asks the other coordinators in the same way.
"""

import asyncio
import contextlib
from typing import cast

from msgspec.structs import replace

from meshcut import commits, rpc
from meshcut.backends.registry import numerics_differences
from meshcut.commits.replication import passed_over
from meshcut.errors import BadInput
from meshcut.runtime.config import Hello, Welcome
from meshcut.runtime.protocol.messages import StandingBy
from meshcut.storage.kinds import bucket_url
from meshcut.storage.permissions import exposure
from meshcut.support.builds import own_build

DIRECTORY_ADVICE = (
    "Give it the --run-dir of `meshcut train`, in a bucket or on a shared file system. With --etcd, give each run a "
    "directory of its own on each machine."
)


async def greet(channel: rpc.Channel, timeout_s: float, source: str = "", build: str = "") -> Welcome:
    """Asks a coordinator which run it serves. It raises ChannelClosed or TimeoutError if there is no answer.

    A caller that names the coordinator's own `build` waits for as long as that stands by in its lobby.
    """
    channel.send(Hello(source, build))
    while True:
        async with asyncio.timeout(timeout_s):
            message = await channel.receive()
        if not isinstance(message, StandingBy):
            return cast(Welcome, message)


def answer(hello: Hello, welcome: Welcome) -> Welcome:
    """Returns the Welcome for a caller. An agent that is too old to compare builds refuses it for its numerics."""
    if hello.build == welcome.build:
        return welcome
    return replace(welcome, numerics=welcome.numerics | {"kernels": "those of another build of Meshcut. Install that"})


def other_build(coordinator: rpc.Address) -> BadInput:
    """Returns the refusal to work with a coordinator of another build, whose messages may have other meanings."""
    return BadInput(
        f"The coordinator at {coordinator} runs another build of Meshcut than this machine. Install the same wheel or "
        "commit on every machine, and start again each command that began before that."
    )


def check_machine(welcome: Welcome, machine: str, engine: str) -> None:
    """Raises BadInput if this machine's workers could not compute the run's bits."""
    if welcome.engine != engine:
        raise BadInput(f"This run uses the {welcome.engine} engine. Start the agent with that --engine.")
    if problems := numerics_differences(welcome.numerics, welcome.extensions):
        raise BadInput(
            f"{machine} cannot reproduce this run's results bit for bit: {'; '.join(problems)}.\n"
            "Use a machine that matches, or resume with --allow-change numerics from the oldest that will take part."
        )


async def directory_problem(run_dir: str, identity: commits.Identity, timeout_s: float) -> str | None:
    """Returns why the directory is not the run's, or None if it is or if the disk does not say in time.

    A disk that fails or is stuck gets the benefit of the doubt, because every write checks the directory again.
    """
    try:
        with contextlib.suppress(OSError, commits.LogUnavailable):  # TimeoutError is an OSError.
            async with asyncio.timeout(timeout_s):
                if not bucket_url(run_dir) and (problem := await asyncio.to_thread(exposure, run_dir, True)):
                    raise commits.WrongDirectory(problem.removesuffix("."))
                await asyncio.to_thread(commits.storage_of(run_dir).shards().ownership.check, identity)
    except commits.WrongDirectory as problem:
        return str(problem)
    return None


async def refuse_if_passed_over(machine: str, shards: commits.Shards, identity: commits.Identity) -> None:
    """Raises BadInput if this disk has a commit that the log was restored without, since the run would delete it."""
    if identity.skipped and (found := await asyncio.to_thread(passed_over.find_here, shards, identity)):
        raise BadInput(f"On {machine}, {shards.run_dir} {found}. {passed_over.advice('--from-step')}")


async def ask_identities(addresses: list[rpc.Address], secret: rpc.Secret, timeout_s: float) -> list[Welcome]:
    """Returns the answers of those coordinators that are running already. It refuses one of another build."""

    async def ask(address: rpc.Address) -> Welcome | None:
        try:
            with contextlib.closing(await rpc.connect(address, secret, Welcome, timeout_s)) as channel:
                welcome = await greet(channel, timeout_s)
        except (rpc.ChannelClosed, TimeoutError):
            return None
        if welcome.build != own_build():
            raise other_build(address)
        return welcome

    return list(filter(None, await asyncio.gather(*map(ask, addresses))))
