"""Reads, in an agent's child, the program that the agent has fetched."""

import msgspec

from meshcut.runtime.config import ChildSetup, Program
from meshcut.runtime.protocol.messages import Load
from meshcut.system import processes


def read_program(setup: ChildSetup, load: Load) -> Program | None:
    """Returns the program that a child was told to load, or None if the agent now has another."""
    program = msgspec.msgpack.decode(processes.map_file(setup.program_path), type=Program)
    return program if program.id == load.program else None
