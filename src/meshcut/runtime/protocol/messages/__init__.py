"""The messages that the coordinators, agents, workers and batch loaders exchange, and the protocol's timeouts."""

from meshcut.runtime.protocol.messages.between_machines import (
    Assignment,
    Finish,
    FromCoordinator,
    Grant,
    Heirs,
    LargeMetrics,
    MadeAgain,
    MakeAgain,
    Outcome,
    Preparation,
    StandingBy,
    Status,
    StopRun,
)
from meshcut.runtime.protocol.messages.common import (
    Confirm,
    Endpoint,
    Message,
    NanChanges,
    Room,
    SaveReport,
    Start,
    StepMetrics,
    merge_reports,
)
from meshcut.runtime.protocol.messages.delays import Cost, Costs, Slowdown, Stall
from meshcut.runtime.protocol.messages.faults import Cause, Fault, root_cause
from meshcut.runtime.protocol.messages.slots import SLOTS, FetchCopy, Kept, Slot, SlotCopy, SlotOffer
from meshcut.runtime.protocol.messages.timing import STALL_LIMIT_S, STEP_DEADLINE_S, Timing
from meshcut.runtime.protocol.messages.within_machine import (
    Abort,
    AdditionReady,
    BatchesReady,
    CannotLoad,
    Confirmed,
    Expect,
    Failed,
    FromChild,
    HasState,
    Heartbeat,
    Join,
    Lease,
    Load,
    MakeBatches,
    MakeSetBatches,
    NeedsPort,
    NeedsRestart,
    OverBound,
    Ready,
    Returned,
    Saved,
    SetBatchReady,
    SlotFilled,
    StepDone,
    ToLoader,
    ToWorker,
    WantsAddition,
    WantsSetBatches,
)
