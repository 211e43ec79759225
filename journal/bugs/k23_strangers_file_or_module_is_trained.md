# A stranger's file or module is trained

**Found by.** A reading of the known limits, and an independent test of the launchers.

**How it showed.** A second account made a file in a public directory before its owner did, or a module in such a directory on `PYTHONPATH`. Its number went into the weights, with exit code 0.

**Cause.** [An earlier check](stranger_gets_past_the_check_of_reads.md) had been removed, since it patched `os` and read its callers' frames. Every folder on `sys.path` was trusted.

**Fix.** While the job's code runs, an audit hook has one rule: a file with contents, which or whose link is another user's, must not be exposed. Nothing is patched. A public folder on `sys.path` is
guarded like the job's own. The hook runs before the call and sees only Python's, so compiled libraries, a race and a link that the job resolves itself stay open, as the manual says.

Landlock was tried for compiled libraries, with rules that allow all but a stranger's files in a public directory. `safetensors` could no longer read that file. But rules name what exists and can never be
widened, so the user's own later file in that directory was refused too, as every temporary file in `/tmp` would be. The library also reported both as missing. It was not kept.

**Test.** `tests/test_guarded_reads.py`, where the case of a compiled library is expected to fail.

**Cost.** Opening and reading a 50 kB file takes 31 to 35 µs in place of 15 to 17, and about 170 µs if it is a colleague's. Planning `decoder_unrolled.py` took 1.7 to 2.2 s of CPU with the hook, and 1.8 to 2.0 s without.
