"""Shard files, each of which holds one worker's blocks of one saved step."""
