"""Code that several rules share: halo exchanges, regrouping of blocks, and indexing across devices."""
