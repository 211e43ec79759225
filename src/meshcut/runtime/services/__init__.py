"""The processes that run the protocol's state machines over real sockets, disks and clocks."""
