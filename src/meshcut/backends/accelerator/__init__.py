"""The `Platform` for GPUs and TPUs, which certifies a program's memory with the accelerator's own compiler.

XLA can compile for a *described* cluster, so none of this needs a device. `platform` is the entry point, `topology`
describes the cluster, `compiler` runs XLA in a child process, and `traffic` counts what a module sends.

In a worker, `drivers` opens the real device, with the help of `cuda`, and `loaded` compiles and runs the module on it.
"""
