# lazy_loader reads this file at run time, and its `from` imports must be relative.
from .definition import Job as Job
from .definition import named_leaves as named_leaves
from .load import JobSpec as JobSpec
from .load import load_job as load_job
from .target_devices import as_target as as_target
