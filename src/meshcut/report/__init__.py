"""Views of a plan or a run, for people."""
