"""A PostgreSQL server and the block device that holds its data."""
