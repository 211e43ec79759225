# The ledger ended runs for workspaces that were not counted

**How it showed.** An independent review ran about 50 kinds of operation at extreme shapes. A pivoted QR of a 2 x 2,000,000 matrix, which trained before
the bound was enforced, was refused 272 MB at step 1. So were `ormqr` from either side, and `tridiagonal_solve(perturb_singular=True)`.

**Cause.** `geqp3` and `ormqr` reserve 32 elements for each vector that they reflect, which for vectors of under 4 elements is over the eight
matrices that were counted. They touch little of it, but the ledger counts what is asked for. The perturbed solver is jaxlib's one kernel with scratch
whose name does not begin with `lapack_`, so nothing was counted for it.

**Fix.** `backends/host/scratch.py` counts both.

**Test.** `test_a_workspace_that_linear_algebra_reserves_is_not_refused`.

**Cost.** A larger `peak_bytes` for just those operations: the first two only with vectors of under 8 elements.
