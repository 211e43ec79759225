"""Counts the bytes and the collectives that a program sends in one call."""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from meshcut.hardware.target import Target
from meshcut.ir import Source
from meshcut.sharding import Kind, Transfer
from meshcut.sharding.collective_plan import sent_elements
from meshcut.sharding.machine_traffic import leaving_elements, machines_of
from meshcut.spmd.program import (
    Body,
    Branch,
    Compute,
    Control,
    Program,
    Reshard,
    ScanLoop,
    TypedTransfer,
    agreement,
    needs_agreement,
)


@dataclass(frozen=True)
class Traffic:
    """The totals for one call, with loop trips counted."""

    sent_bytes: int
    """The payload of the device that sends most. For a branch, the costliest case counts."""
    collectives: int
    machine_sent_bytes: int
    """The payload that leaves the machine which sends most to others."""


@dataclass(frozen=True)
class Sending:
    """One transfer of one array. Several share an instruction when they travel in one bucket."""

    instruction: Compute | Reshard | Control
    """A `while` or a branch sends only to agree on its decisions."""
    position: int
    """The place of the transfer among the instruction's own."""
    transfer: Transfer
    bytes_each_time: int
    trips: int

    @property
    def source(self) -> Source:
        return (
            self.instruction.sources[self.position]
            if isinstance(self.instruction, Reshard)
            else self.instruction.source
        )


def traffic(program: Program, target: Target, skips_idle: bool = True) -> Traffic:
    """Returns the program's totals. `skips_idle` says whether the backend lets idle pipeline stages skip loops."""
    mesh = program.mesh

    def of_bucket(bucket: list[TypedTransfer]) -> np.ndarray:
        sums = np.zeros((3, mesh.size), np.int64)
        for transfer, dtype in bucket:
            if transfer.kind is not Kind.SLICE:
                sums[0] += sent_elements(transfer, mesh, target) * dtype.itemsize
                np.add.at(sums[1], machines_of(mesh, target), leaving_elements(transfer, mesh, target) * dtype.itemsize)
                sums[2] = 1
        return sums

    def total(body: Body, trips: int) -> np.ndarray:
        """Returns three rows: the bytes that each device sends, the bytes that leave each machine, and collectives."""
        sums = np.zeros((3, mesh.size), np.int64)
        for instruction in body.instructions:
            if isinstance(instruction, Control) and instruction.bodies:
                inner = [total(each, _runs(instruction, trips, skips_idle)) for each in instruction.bodies]
                sums += np.max(inner, 0) if isinstance(instruction, Branch) else sum(inner)
                if needs_agreement(instruction):
                    sums += trips * _decisions(instruction) * of_bucket([agreement(mesh)])
            elif isinstance(instruction, Compute | Reshard):
                sums += _sends(instruction, trips, skips_idle) * sum(map(of_bucket, instruction.buckets))
        return sums

    sent_bytes, machine_sent_bytes, collectives = total(program.main, 1).max(axis=1).tolist()
    return Traffic(sent_bytes, collectives, machine_sent_bytes)


def sendings(program: Program, target: Target) -> Iterator[Sending]:
    """Yields every transfer that sends data, in program order."""

    def most_bytes(transfer: Transfer, dtype: np.dtype) -> int:
        return int(sent_elements(transfer, program.mesh, target).max()) * dtype.itemsize

    def visit(body: Body, trips: int) -> Iterator[Sending]:
        for instruction in body.instructions:
            if isinstance(instruction, Control):
                if needs_agreement(instruction):
                    transfer, dtype = agreement(program.mesh)
                    yield Sending(
                        instruction, 0, transfer, most_bytes(transfer, dtype), trips * _decisions(instruction)
                    )
                for inner in instruction.bodies:
                    yield from visit(inner, _runs(instruction, trips, target.accelerator is None))
            elif isinstance(instruction, Compute | Reshard):
                for position, (transfer, dtype) in enumerate(instruction.transfers):
                    if transfer.kind is not Kind.SLICE:
                        sends = _sends(instruction, trips, target.accelerator is None)
                        yield Sending(instruction, position, transfer, most_bytes(transfer, dtype), sends)

    return visit(program.main, 1)


def _decisions(control: Control) -> int:
    """Returns how many decisions a `while` or a branch is expected to make."""
    return 1 if isinstance(control, Branch) else control.trips + 1


def _sends(instruction: Compute | Reshard, trips: int, skips_idle: bool) -> int:
    """Returns how often a device makes the transfers of an instruction that it reaches `trips` times."""
    split = instruction.split if skips_idle and isinstance(instruction, Compute) else None
    return int(trips * split.busy_fraction) if split else trips


def _runs(control: Control, trips: int, skips_idle: bool) -> int:
    """Returns how often a device runs the bodies of an instruction that it reaches `trips` times."""
    flag = control.only_if if skips_idle and isinstance(control, ScanLoop) else None
    return int(trips * control.due_trips * (flag.busy_fraction if flag else 1))
