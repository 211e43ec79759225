"""Plans again without each GPU kernel that fails its trial on this machine (backends/accelerator/kernels/trials.py)."""

import logging
from collections.abc import Callable
from dataclasses import replace

from msgspec import structs

from meshcut.backends.registry import kernel_faults
from meshcut.compiler.compiled import Compiled
from meshcut.compiler.options import Options
from meshcut.compiler.plan_file import PlanFile
from meshcut.errors import BadInput

logger = logging.getLogger(__name__)


def with_tried_kernels(
    compile_with: Callable[[Options], Compiled], options: Options, may_replan: bool = True
) -> Compiled:
    """Returns a compilation whose kernels have all passed or, if no GPU is free here, whose workers will try them."""
    compiled = compile_with(options)
    bundle, faults = compiled.bundle, kernel_faults(compiled.bundle)
    if faults is None:
        return compiled
    if not faults:
        functions = {name: structs.replace(each, trials=()) for name, each in bundle.functions.items()}
        return replace(compiled, bundle=structs.replace(bundle, functions=functions))
    failed = (*options.target.failed_kernels, *faults)
    if not may_replan:
        raise BadInput(f"{' '.join(faults.values())}\nGive every process a `target` with failed_kernels={failed}.")
    for fault in faults.values():
        logger.warning("%s Meshcut plans without that kernel, so steps may take longer.", fault)
    options = replace(options, target=replace(options.target, failed_kernels=failed))
    if options.replay:
        options = replace(
            options, replay=structs.replace(PlanFile.decode(options.replay), target=options.target).encode()
        )
    return with_tried_kernels(compile_with, options)
