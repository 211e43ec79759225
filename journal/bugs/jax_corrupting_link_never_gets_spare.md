# A recurring fault that named no machine never got the spare

**How it showed.** `jax_corrupting_link_never_gets_spare`: one port damages packets, every step is aborted, and the spare stays idle.

**Cause.** Only a suspect could lose its ranks, and on the jax engine a damaged message names none. Nor does a deadlock, or a divergence there.

**Fix.** From the second such failure on, the spares stand in for one machine after another. The run ends only when it has failed
without each. A link's end that was left out in vain counts as no suspect, so two innocent machines cannot take turns for ever.

**Test.** The first three in tests/simulation/test_outages.py.

**Cost.** With a spare, a job that really diverges or hangs now ends after two more failures than there are machines, if that is more
than 3 or 10. With 64 machines, finding the faulty one can take 65 tries. A missed `--step-deadline` gets no such search, since each try takes an hour.
