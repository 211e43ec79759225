"""Starting, watching and limiting processes on Linux."""
