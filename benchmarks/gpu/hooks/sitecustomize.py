"""With this folder on PYTHONPATH, Meshcut's processes are patched as they import two modules.

PROFILE_TO=FILE: a worker appends the kernels of its fourth step, and its pool's peak.
PLUG_IN=1: attention and experts run the kernels of plug_in.py. Use a cache of its own, since the cache's key ignores this.
"""

import importlib.machinery
import json
import os
import sys


def _profile(module):
    plain, steps = module.AcceleratorFunctions.call, []

    def call(self, name, blocks):
        steps.extend([name] * (name == "step"))
        if name != "step" or len(steps) != 4:
            return plain(self, name, blocks)
        import common

        results = []
        found = common.jax_kernels(lambda: results.extend(plain(self, name, blocks)), 30)
        stats = self._device.pjrt.local_devices()[0].memory_stats() or {}
        with open(os.environ["PROFILE_TO"], "a") as file:
            print(json.dumps({key: stats.get(key) for key in ("peak_bytes_in_use", "bytes_limit")} | found), file=file)
        return results

    module.AcceleratorFunctions.call = call


def _plug_in(module):
    module.AcceleratorPlatform.kernels = lambda self: importlib.import_module("plug_in").KERNELS


class _Finder:
    patches = {
        "meshcut.backends.accelerator.loaded": ("PROFILE_TO", _profile),
        "meshcut.backends.accelerator.platform": ("PLUG_IN", _plug_in),
    }

    def find_spec(self, name, path, target=None):
        variable, patch = self.patches.get(name, ("", None))
        if not os.environ.get(variable):
            return None
        spec = importlib.machinery.PathFinder.find_spec(name, path)
        run = spec.loader.exec_module
        spec.loader.exec_module = lambda module: (run(module), patch(module))
        return spec


sys.meta_path.insert(0, _Finder())
