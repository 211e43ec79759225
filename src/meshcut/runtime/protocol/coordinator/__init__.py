"""The coordinator's half of the control protocol: leader election, membership, generations and commits."""
