"""A discrete-event simulator of time, processes and threads. It reads no real clock, so a seed decides everything."""

import heapq
import itertools
from collections.abc import Callable

import greenlet


class Kernel:
    """The queue of scheduled actions, and the true time."""

    def __init__(self) -> None:
        self.now = 0.0
        self.stopped = False
        self.threads: set[Thread] = set()
        self._queue: list[tuple] = []
        self._send_assignments = itertools.count()

    def push(self, delay_s: float, process: "Process", action: Callable, arguments: tuple) -> None:
        heapq.heappush(self._queue, (self.now + delay_s, next(self._send_assignments), process, action, arguments))

    def run_until(self, end: float) -> None:
        queue = self._queue
        while queue and queue[0][0] <= end and not self.stopped:
            self.now, _, process, action, arguments = heapq.heappop(queue)
            if not process.alive:
                continue
            if process.pauses:
                process.backlog.append((action, arguments))
            else:
                action(*arguments)
        if not self.stopped:
            self.now = end

    def close(self) -> None:
        """Ends all suspended threads, which the garbage collector would never free."""
        for thread in list(self.threads):
            thread.process.alive = False
            thread.throw()


class Clock:
    """One machine's monotonic clock."""

    def __init__(self, kernel: Kernel, origin: float = 0.0, rate: float = 1.0) -> None:
        self.kernel, self.origin, self.rate = kernel, origin, rate

    def read(self) -> float:
        return self.origin + self.rate * self.kernel.now


class Process:
    """A simulated process, which can be paused and killed."""

    transfers = 0
    """It grows whenever one of its saves, copies or restores gets further."""

    def __init__(self, clock: Clock) -> None:
        self.clock, self.kernel = clock, clock.kernel
        self.alive = True
        self.pauses = 0
        self.woke_at = 0.0
        self.backlog: list[tuple[Callable, tuple]] = []
        self.disk_calls: list[float] = []
        """When each of its disk calls that are stuck began."""

    @property
    def disk_call_s(self) -> float:
        return self.kernel.now - min(self.disk_calls, default=self.kernel.now)

    def later(self, delay_s: float, action: Callable, *arguments) -> None:
        self.kernel.push(delay_s, self, action, arguments)

    def start_thread(self, action: Callable, *arguments) -> "Thread":
        thread = Thread(self, action, arguments)
        self.later(0, thread.begin)
        return thread

    def tick(self) -> None:
        """Runs the process's periodic work."""

    def pause(self) -> None:
        self.pauses += 1

    def wake(self) -> None:
        """Ends a pause. As in the real services, what arrived meanwhile is handled before the next tick."""
        self.pauses -= 1
        if not self.pauses:
            self.woke_at, backlog, self.backlog = self.kernel.now, self.backlog, []
            for action, arguments in sorted(backlog, key=lambda entry: entry[0] == self.tick):
                self.later(0, action, *arguments)

    def kill(self) -> None:
        """Ends the process. None of its threads runs again, so no `finally` clause cleans up."""
        self.alive = False


class Thread(greenlet.greenlet):
    """A simulated thread. It lets blocking code, such as the real store, be suspended or killed between any two system
    calls.
    """

    def __init__(self, process: Process, action: Callable, arguments: tuple) -> None:
        super().__init__()
        self.process = process
        self._action, self._arguments = action, arguments
        self._parked = False

    def begin(self) -> None:
        self.parent = greenlet.getcurrent()
        self.process.kernel.threads.add(self)
        self.switch()

    def run(self) -> None:
        try:
            self._action(*self._arguments)
        finally:
            self.process.kernel.threads.discard(self)

    def unpark(self) -> None:
        if self._parked:
            self._parked = False
            self.process.later(0, self.switch)


def current_process() -> Process | None:
    """Returns the process whose thread is running, or None if the simulator itself is inspecting something."""
    return getattr(greenlet.getcurrent(), "process", None)


def sleep(seconds: float) -> None:
    """Suspends the running thread for this much simulated time."""
    thread = greenlet.getcurrent()
    thread.process.later(seconds, thread.switch)
    thread.parent.switch()


def park() -> None:
    """Suspends the running thread until it is unparked."""
    thread = greenlet.getcurrent()
    thread._parked = True
    thread.parent.switch()
