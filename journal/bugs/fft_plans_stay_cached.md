# The tables of FFTs were not counted

**How it showed.** `fft_plans_stay_cached.py`: 343 MB against 260, with ten prime lengths near a million.

**Cause.** The FFT library caches its tables for each length, and the bound took all scratch to be freed.

**Fix.** `Executable.kept_bytes` names what libraries never free. Functions that use the same length share its table.

**Test.** The case "many lengths" of `test_growth_stays_within_the_bound`.

**Cost.** `Executable` has a new field. `peak_bytes` grows by 1 to 2.5 lines for each length.
