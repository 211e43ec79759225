"""Carries out one attempt to hand this machine's copies over. `commits.replication.hand_over` has the method."""

import asyncio
import functools
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor

from meshcut import rpc
from meshcut.commits import CopyService, Machine, Placement, Save, Shards
from meshcut.commits.failures import BadCopy, WrongDirectory
from meshcut.commits.replication.copies import HEAL_THREADS
from meshcut.commits.replication.hand_over import hand_over, held_shards
from meshcut.commits.shards.peers import PeersPool, Pull
from meshcut.runtime.config import KeptCommit


def has_saves(shards: Shards) -> bool:
    """Returns whether the run has saves on this disk. It raises WrongDirectory if that is swapped or unmounted."""
    saves = shards.saves()
    if shards.owner:
        shards.ownership.check(shards.owner)
    return bool(saves)


async def hand_over_all(
    copies: CopyService,
    shards: Shards,
    here: Machine,
    heirs: Placement | None,
    fetch_commits: Callable[[], Awaitable[list[KeptCommit]]],
    is_garbage: Callable[[Save], bool],
) -> str:
    """Returns "" once the heirs have enough copies of every kept shard on this disk, or else why they have not."""
    copies.is_leaving = True
    try:
        if not await asyncio.to_thread(has_saves, shards):
            return ""
        if heirs is None:
            return "no coordinator leads the run"
        kept = [part for part in await fetch_commits() if part.commit]
        commits, run = [part.commit for part in kept if part.commit], shards.owner.run if shards.owner else ""
        pulls = await asyncio.to_thread(lambda: list(held_shards(shards, commits, here, run)))
        await asyncio.to_thread(has_saves, shards)  # The disk may have gone while it was being listed.
    except (rpc.ChannelClosed, TimeoutError):
        return "the coordinator cannot say which commits are kept"
    except (OSError, BadCopy, WrongDirectory) as error:
        return f"its shards cannot be listed: {error}"

    def send(pool: PeersPool, pull: Pull) -> str:
        with pool.lend() as others:
            return hand_over(others, pull, heirs, kept[0].written)

    threads, loop = ThreadPoolExecutor(HEAL_THREADS, "hand-over"), asyncio.get_running_loop()
    try:
        for _ in range(2):  # The second pass is quick, and finds an heir that has failed since its first answers.
            with copies.connect() as pool:
                sending = (loop.run_in_executor(threads, functools.partial(send, pool, pull)) for pull in pulls)
                problems = zip(pulls, await asyncio.gather(*sending), strict=True)
            if problem := next((text for pull, text in problems if text and not is_garbage(pull.save)), ""):
                return problem
    finally:
        threads.shutdown(wait=False, cancel_futures=True)
    return ""
