"""Says what kind of storage a path names and who controls it, and reads files and buckets."""
