# An agent imported another user's module

**How it showed.** `agent_imports_a_strangers_module`: the job's folder was missing on the agent's machine, and another user made it and put `wave.py` there.

**Cause.** The leader's path went first on every machine's `sys.path`.

**Fix.** `frontend/guarded_imports.py` checks each module's path as it is imported, so a folder that is made later, or that the job adds to `sys.path`, is covered too. A stranger's module, archive or `__pycache__` is passed over with a warning. Where the job's own path is anybody's, it could be a link into a stranger's home, so no other user's module is trusted at all. Raising would let anyone end a run.

**Test.** `test_a_job_imports_no_module_of_a_strangers_from_its_folder_or_from_one_that_it_adds` in `tests/test_permissions.py`.

**Cost.** Modules that lie directly in a public directory get no bytecode cache. Not measured.
