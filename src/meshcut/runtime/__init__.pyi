# The runtime's public names. lazy_loader reads this file at run time, and it understands only relative imports.
from .history.location import read_events as read_events
from .launch.agent import run_agent as run_agent
from .launch.last_evaluation import train as train
from .launch.local_pool import LocalPool as LocalPool
from .launch.request import Cluster as Cluster
from .launch.request import Training as Training
from .launch.result import TrainResult as TrainResult
from .launch.train import preview as preview
