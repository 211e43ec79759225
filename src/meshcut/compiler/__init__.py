"""The compiler turns a job into a bundle of executables that workers can run, or refuses it. Start with driver.py."""

from meshcut.compiler.compiled import Compiled
from meshcut.compiler.driver import (
    accelerator_of,
    compile_for_jax_arrays,
    compile_function,
    compile_job,
    compile_to_run,
    is_plan_for,
    job_on_best_mesh,
)
from meshcut.compiler.kernel_trials import with_tried_kernels
from meshcut.compiler.options import Options
from meshcut.compiler.plan_file import PlanDoesNotApply
