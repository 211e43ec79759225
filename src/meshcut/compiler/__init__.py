"""From a job to a bundle that workers can run. pipeline.py has the whole of it on one page."""

from meshcut.compiler.compiled import Compiled
from meshcut.compiler.driver import compile_function, compile_job
from meshcut.compiler.meshes import choose_mesh
from meshcut.compiler.options import Options
from meshcut.compiler.plan_file import PlanDoesNotApply

__all__ = ["Compiled", "Options", "PlanDoesNotApply", "choose_mesh", "compile_function", "compile_job"]
