# The check of a job's reads misjudged some libraries and locks

**How it showed.** In an independent review of [the fix before](stranger_passes_for_a_library.md), as an unprivileged owner beside another user.

- A package whose files are links into a colleague's store in a public directory, as in a view of Spack's, was imported but could not read its own data. That fix had caused this.
- One's own module, loaded by its path, was refused for a stranger's bytecode under `PYTHONPYCACHEPREFIX`. That was new too.
- An empty lock that another user had made was refused if it was opened with `r+`, or was still held after the job's import, although docs/security.md allows that.
- `site.addsitedir` ran a stranger's `.pth` file, if the folder was called `site-packages`.

**Cause.** A package's place was its folder, and not where its files lead. Bytecode was known by `__pycache__`, and a lock by `O_CREAT`, which a held file does not show.
Any `site-packages` on `sys.path` counted, even one that the job had just added.

**Fix.** A package's place is also where its `__init__.py` really is, and a link may lead from one library into another, or anywhere from a `site-packages`, as imports do. Bytecode is known by its suffix. A lock may be opened with `O_RDWR` alone.
Only a `site-packages` that the user chose counts, as for imports.

**Test.** In `tests/test_permissions.py`: `test_a_package_whose_files_are_links_…`, `test_ones_own_module_is_loaded_by_its_path_…`, `test_a_lock_that_another_user_has_made_…` and `test_a_strangers_site_packages_…`.

**Cost.** Not measured. Nothing is added for a file that no stranger controls.

**What failed.** No fix was built for these at the time. [A later one](job_follows_a_strangers_link_first.md) closed the second, and most of the first.

- A job that resolves a stranger's link, enters it or opens it as a folder then names a file in their home, which passes for a colleague's. `os.readlink` has no audit event, so it would have to be wrapped in every thread,
  and to spare the links that lead to a colleague's installation, those that are only copied or listed, and Meshcut's own looks.
- `LazyLoader` and a loader's `get_data` pass for an import by name, and `/proc/self/fd/N/name` for a file of the kernel's.
