"""The types of the C++ solver. native/solver/model.h and solver.h say what each field means.

A sub-axis is named by its position in `Mesh.sub_axes`, and a slot by its position in a strategy.
"""

import enum
from collections.abc import Mapping, Sequence

_Slots = Sequence[Sequence[int]]
_Strategy = list[list[int]]

class Link:
    def __init__(self, bytes_per_s: float, latency_s: float) -> None: ...

class TorusAxis:
    def __init__(self, sub_axes: Sequence[int], wraps: bool) -> None: ...

class Network:
    def __init__(
        self,
        sub_axis_sizes: Sequence[int],
        inside_sub_axes: Sequence[int],
        inside: Link,
        between: Link,
        shares_fetches: bool,
        torus: Sequence[TorusAxis],
    ) -> None: ...

class ArrayType:
    def __init__(self, shape: Sequence[int], item_bytes: int, term_bytes: int) -> None: ...

class Sharding:
    def __init__(self, slots: _Slots, reduce_op: int) -> None: ...

class Slot:
    def __init__(
        self, size: int, required: Sequence[int] | None, comm_fraction: Mapping[int, float], is_overlapped: bool = False
    ) -> None: ...

class Port:
    def __init__(
        self, type: ArrayType, dims: _Slots, partial: Sequence[int], reduce_op: int, is_operand: bool
    ) -> None: ...

class Node:
    def __init__(
        self, slots: Sequence[Slot], compound_dims: _Slots, ports: Sequence[Port], trips: float, work_s: float
    ) -> None: ...

class Exposure(enum.Enum):
    FULL = 0
    BUCKETED = 1
    HIDDEN = 2
    STREAMED = 3

class Edge:
    def __init__(
        self, producer: int, producer_port: int, consumer: int, consumer_port: int, trips: float, exposure: Exposure
    ) -> None: ...

class Prices:
    def __init__(self, ports: Sequence[Sequence[float]], copies: Sequence[float]) -> None: ...

class Effort:
    def __init__(self, passes: int, branches: int, sweeps: int, keep_heavy: bool) -> None: ...

class Measurement:
    node_seconds: list[float]
    edge_seconds: list[float]
    port_bytes: list[float]
    copy_bytes: list[float]

class GroupCharge:
    def __init__(self, units: _Slots, seconds: float) -> None: ...

class Solver:
    def __init__(
        self,
        network: Network,
        bucketed: Network,
        hidden: Network,
        axes: _Slots,
        nodes: Sequence[Node],
        edges: Sequence[Edge],
        most_tracked: int,
        group_charge: GroupCharge,
    ) -> None: ...
    def solve(
        self, prices: Prices, starts: Sequence[Sequence[_Strategy]], effort: Effort
    ) -> tuple[list[_Strategy], float]: ...
    def received_bytes(self, choice: Sequence[_Strategy]) -> list[float]: ...
    def least_edge_seconds(self, choice: Sequence[_Strategy]) -> list[float]: ...
    def solve_avoiding(self, prices: Prices, choice: Sequence[_Strategy], edge: int) -> list[_Strategy]: ...
    def measure(self, prices: Prices, choice: Sequence[_Strategy]) -> Measurement: ...

def transfer_seconds(network: Network, type: ArrayType, source: Sharding, destination: Sharding) -> float: ...
def reshard_seconds(network: Network, type: ArrayType, source: Sharding, destination: Sharding) -> float: ...
