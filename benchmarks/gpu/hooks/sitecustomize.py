"""With this folder on PYTHONPATH and PROFILE_TO=FILE, a worker appends its fourth step's kernels and its pool's peak."""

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
        common.keep_hlo(self._executables[name].hlo_modules()[0].to_string())
        stats = self._device.pjrt.local_devices()[0].memory_stats() or {}
        with open(os.environ["PROFILE_TO"], "a") as file:
            print(json.dumps({key: stats.get(key) for key in ("peak_bytes_in_use", "bytes_limit")} | found), file=file)
        return results

    module.AcceleratorFunctions.call = call


class _Finder:
    def find_spec(self, name, path, target=None):
        if name != "meshcut.backends.accelerator.loaded" or not os.environ.get("PROFILE_TO"):
            return None
        spec = importlib.machinery.PathFinder.find_spec(name, path)
        run = spec.loader.exec_module
        spec.loader.exec_module = lambda module: (run(module), _profile(module))
        return spec


sys.meta_path.insert(0, _Finder())
