"""The CPU backend's collectives, which run over shared memory and TCP and can be aborted at any moment.

At compile time, `ops` and `streams` trace each collective as an XLA custom call. In a worker, `message_plan` works out
that rank's messages, `connect` makes its connections, and `transport` hands both to the C++ library in
native/transport/, which runs the calls. docs/internals/transport.md describes the design.
"""
