"""Keeps work that a leader does for each of hundreds of machines from holding up its other work."""

import asyncio

AT_ONCE = 8
PAUSE_S = 0.001


class Turns:
    """Lets a few tasks go on in each round of the event loop, so that leases and a generation's start come between."""

    def __init__(self) -> None:
        self._places = asyncio.Semaphore(AT_ONCE)

    async def wait(self) -> None:
        """Returns when it is the caller's turn."""
        async with self._places:
            await asyncio.sleep(PAUSE_S if self._places.locked() else 0)
