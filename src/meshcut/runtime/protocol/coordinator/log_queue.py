"""Sends a coordinator's requests to the commit log one at a time, and repeats each until its outcome is known."""

from collections import deque

from meshcut.runtime.protocol.events import Effect, LogRequest

RETRY_AFTER_S = 0.5


class LogWriteQueue:
    """A first-in, first-out queue of requests to the log, of which at most one is in flight.

    It does no I/O. To issue a request, it appends it to `effects`, which the coordinator's service carries out.
    """

    def __init__(self, effects: list[Effect]) -> None:
        self._effects = effects
        self._queue: deque[LogRequest] = deque()
        self._in_flight = False
        self._sent_at = 0.0
        self._retry_at = float("-inf")
        self._failing_since: float | None = None

    @property
    def idle(self) -> bool:
        """Whether no request is queued or in flight."""
        return not self._queue and not self._in_flight

    def has(self, kind: type[LogRequest]) -> bool:
        """Returns whether a request of this kind is queued or in flight."""
        return any(isinstance(request, kind) for request in self._queue)

    def unanswered_s(self, now: float) -> float:
        """Returns for how long the request in flight has had no answer, or 0 if there is none."""
        return now - self._sent_at if self._in_flight else 0.0

    def stuck_s(self, now: float) -> float:
        """Returns for how long the oldest request has been failing, or else has had no answer."""
        return self.unanswered_s(now) if self._failing_since is None else now - self._failing_since

    def ask(self, request: LogRequest) -> None:
        """Queues a request. `send` issues it when its turn comes."""
        self._queue.append(request)

    def advanced(self, now: float) -> None:
        """Notes that the request in flight is slow at worst, and not stuck."""
        self._sent_at = now

    def answered(self) -> None:
        """Notes that the request in flight has been accepted, or refused because a later generation has begun."""
        if self._queue:
            self._queue.popleft()
        self._in_flight, self._failing_since = False, None

    def failed(self, now: float) -> float:
        """Schedules a retry of the request in flight, and returns for how long the log has been failing."""
        self._in_flight, self._retry_at = False, now + RETRY_AFTER_S
        if not self._queue:
            return 0.0
        if self._failing_since is None:
            self._failing_since = now
        return now - self._failing_since

    def give_up(self) -> None:
        """Drops all requests, when the coordinator steps down.

        The answer to one that is in flight will still arrive. Ask nothing more until the queue is `idle`, or that
        answer would be taken for the new request's.
        """
        self._queue.clear()
        self._failing_since = None

    def send(self, now: float) -> None:
        """Issues the oldest request, unless one is in flight or its retry is not due yet."""
        if self._queue and not self._in_flight and now >= self._retry_at:
            self._in_flight, self._sent_at = True, now
            self._effects.append(self._queue[0])
