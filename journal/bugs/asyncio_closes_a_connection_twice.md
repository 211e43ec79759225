# asyncio closed a connection twice

**How it showed.** The checker's run in a bucket failed once on a crowded machine. A coordinator printed an `AttributeError` from `_call_connection_lost`, and exited. The standby went on, and nothing was lost.

**Cause.** By our reading of Python 3.11's `selector_events.py`: when a full buffer drains, TLS writes on at once. If that write meets a reset, the transport schedules its close, and then closes at once too.
The test provokes the same error with a protocol that aborts at that point. A service exits on any unexpected exception in a callback.

**Fix.** That one error is passed over, as an `OSError` is. The raw transport under TLS is private, so its buffer's limits cannot be set to avoid the case.
