# A former shard's disk was overwritten although it had other data

Scripts: `reused_disk_is_formatted` and `partitioned_former_disk_is_reused`. Found by a model that tested the store.

**Symptom.** A drained disk got an ext4 file system, a partition table or a swap header. When its path was in the
configuration again by mistake, the node overwrote it.

**Cause.** The guard stopped at the first block with one of the store's magic numbers. Those tools write only parts of
the first 1 MiB. A later log block then made the device "blank", and the second superblock made it a store with one
corrupt copy.

**Fix.** `inspect_device_start` looks at all of it. Without a valid superblock, any block beyond the superblocks that is
neither zeros nor log is foreign. An invalid superblock is foreign if it has the signature of a format that starts there.

**Rejected.** Refusing every invalid superblock would make a torn write need an operator. libblkid knows more formats,
but also probes the end of the device, where a tenant's blocks could imitate a signature. Erasing a drained store does not
cover a disk that was removed while it was down.

**Cost.** A store with two corrupt superblocks and garbage in its first log blocks is no longer formatted automatically.
A format outside the table that overwrites only the superblocks is not recognized.

**Test.** `ShardDeviceTest`.
