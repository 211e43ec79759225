# An adapter was exported for a base that has other values

**Found by** an independent test of the operator's tools.

**How it showed.** The export had no `base/`, and PEFT loaded other weights than the commit's. There were three ways to that:

- `--init-from` gave the base the folder from which the job also loads its frozen reference.
- The base's folder was replaced before a resume.
- A fork named another base and changed its optimizer, so its frozen weights were the parent's.

**Cause.** [The earlier fix](adapter_is_exported_for_a_base_that_init_from_replaced.md) asked whether a leaf had come from any path that the job reads. It compared no values, and believed the present command about leaves of the commit.

**Fix.** One rule, in `unproved_leaves`. The command works out what the job's own code would load now, with no flag. Each of those arrays must have the checksum that is recorded for that very leaf, in the earlier record if the leaf comes from the commit.
A base with any other leaf is exported. The rule only ever adds a base, and a teacher is left out as before.

If the base's folder is replaced after the last `train`, the export still names it, as PEFT's own `save_pretrained` does. Only the job can describe `base/`, so run `train` again first.
An independent test showed that this did nothing for a finished run, whose commit kept its own description. Now a later description of the same program serves if only it has the base.

**Test.** The first three tests of tests/torch/test_exported_bases.py. A base whose files were only touched, or whose experts are fused on loading, still goes without `base/`.

**Cost.** A command that resumes an adapter traces `init` twice more. It reads the base once if its inodes or times are not the recorded ones, as on another machine.
