# Meshcut's public names. lazy_loader reads this file at run time, and its `from` imports must be relative.
import typing

from . import data as data
from .api.checking.check import check as check
from .api.checking.result import CheckResult as CheckResult
from .api.exporting import export as export
from .api.inspecting import evaluate as evaluate
from .api.inspecting import replay as replay
from .api.jitting.jit import jit as jit
from .api.jitting.nnx import nnx_jit as nnx_jit
from .api.opening.run import Run as Run
from .api.opening.run import open as open
from .api.plan_options import PlanOptions as PlanOptions
from .api.planning import plan as plan
from .api.tokenizing import tokenize as tokenize
from .api.training import StoppedEarly as StoppedEarly
from .api.training import train as train
from .commits import Etcd as Etcd
from .errors import BadInput as BadInput
from .errors import DoesNotFit as DoesNotFit
from .errors import IgnoredAnnotation as IgnoredAnnotation
from .errors import MeshcutError as MeshcutError
from .hardware.target import Link as Link
from .hardware.target import Target as Target
from .hardware.target import Work as Work
from .hardware.target import WorkKind as WorkKind
from .ir import constrain as constrain
from .job import Job as Job
from .job.evaluation import Evaluation as Evaluation
from .job.weights import Weights as Weights
from .metrics.combining import Max as Max
from .metrics.combining import Mean as Mean
from .metrics.combining import Min as Min
from .metrics.combining import Sum as Sum
from .metrics.media import Histogram as Histogram
from .metrics.media import Image as Image
from .metrics.media import Text as Text
from .report.plan import Plan as Plan
from .rules import Factor as Factor
from .rules import Rule as Rule
from .rules import decomposition as decomposition
from .rules import rule as rule
from .runtime import Cluster as Cluster
from .runtime import TrainResult as TrainResult
from .sharding import ReduceOp as ReduceOp

__version__: str

# These C++ extension modules have no stubs of their own.
_kernels: typing.Any
_transport: typing.Any
