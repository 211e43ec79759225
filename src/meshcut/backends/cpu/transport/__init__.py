"""Collectives over shared memory and TCP, which can be aborted. The C++ half is in native/transport/."""
