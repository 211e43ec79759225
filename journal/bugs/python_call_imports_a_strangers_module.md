# A job in /tmp still obeyed a stranger's files

**How it showed.** In an independent review, `meshcut.train("/tmp/job.py")` ran a stranger's `/tmp/wave.py` if the caller had imported any module of its own. Under the commands too, a stranger's `/tmp/x.dist-info` made JAX import an installed module of their choice, or forged jaxlib's version, so that a resume was refused. Their `/tmp/helper/` hid the owner's `/tmp/helper.py`.

**Cause.** `job_imports` looked in the job's folder before the guard was installed, and Python kept its own finder for that folder. `importlib.metadata` reads `sys.path` without any finder. The guard gave up at the first candidate.

**Fix.** The guard drops the finder that is cached for the job's folder, tries the candidates that a stranger's hides, and keeps open folders out of the search for metadata. The separate `importlib_metadata` package, which JAX and Meshcut do not use, is not covered.

**Test.** Three in `tests/test_permissions.py`: a call from Python, a hidden module, and a plugin with a forged version.

**Cost.** Your own `.dist-info` directly in a public folder is not found either. Speed: not measured.
