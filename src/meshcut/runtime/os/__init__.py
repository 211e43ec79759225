"""The runtime's use of Linux: starting and supervising processes, choosing addresses, and watching disks and links."""
