# Every release that is allowed, wherever it is installed

## The problem

CI ran one pinned set of libraries, while `pyproject.toml` allowed nearly any. Transformers 5.3 and safetensors 0.7 ended every PyTorch job. A Transformers outside `site-packages` was taken for the user's code,
and `meshcut train` died on conda-forge's Python.

## Lower bounds

Each bound is now exactly the release in `constraints-lowest.txt`, which a test enforces, and CI runs a sample on those. Earlier releases may work, but nobody has tried.
We began with releases that are one or two years old, and ran 738 tests on them. These failed:

| Library | What happened | Then |
|---|---|---|
| Datasets 4.0, 4.4, 4.8 and 5.0 | 17 to 20 of 34 tests failed, many with **other batches** after a resume or in a later pass. 5.1 and 5.3 pass. One run on 5.2 did not end, and we do not know why. | At least 5.1, which needs PyArrow 24 and Hub 1.31 |
| TensorStore 0.1.76 | It rejects a setting of Orbax 0.11.39 | At least 0.1.80 |
| Grain 0.2.12 | It cannot read with no threads | At least 0.2.13 |
| Transformers 5.4, 5.8 and 5.13 | Mixtures in float32 were refused. While it is compiled, it uses a grouped matmul of its own, whose gradient reads the group sizes. 5.21 is written so too, and 5.23 is not. | Such releases are told that they are not compiled, in that one place, and so use PyTorch's operator. On 5.4 a mixture then trains rightly, but keeps its sort, so it is slow on a large mesh |

We first laid the old releases over the main environment, which took 53 s and spared a second PyTorch. But 11 of the packages there then had unmet requirements, so it tested a set that pip would never install.
An environment of its own took 111 s and 2.3 GB, on four busy cores. The sample took 88 s and 3.5 core-minutes.

## Where a library is

A file is installed if an installer's record lists it, in any folder of the module path. That covers `pip install --target`. A checkout has no such record, and `pip install -e` is also how users install their own code.
So only the libraries of models that Meshcut names count as installed from a checkout. Any other checkout is the user's code.

## Builds of Python

`os` has only the calls that its builder's C library had. A comparison of conda-forge's Python 3.12 with pyenv's showed two missing calls that Meshcut used, `memfd_create` and `pidfd_open`.
Both now always go through `ctypes`, so there is no fallback that the tests would never take. The linter refuses those two names, and five more that are missing there.
