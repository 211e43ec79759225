# NaNs

A run whose state became NaN went on committing, collected every good commit, and exited with 0. Nothing looked at the values.
