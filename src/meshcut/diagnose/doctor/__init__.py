"""Checks that a machine or a cluster can train, in about a minute. This is `meshcut doctor`.

`machine` looks at the software and the devices. `trial` then trains the small job in `job` on the real workers, kills
one of them, and judges the run's events. So what is checked is the very code that a real run uses.
"""
