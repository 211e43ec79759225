"""Small helpers that know nothing of programs or runs."""
