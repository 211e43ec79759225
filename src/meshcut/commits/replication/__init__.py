"""Copies of shards on other machines, for clusters that share no file system."""
