# Shards split their file system wrongly, and only once

Scripts: `appended_shard_overbooks_file_system` and `restart_on_full_disk_keeps_low_capacity`. Found by a model that
tested the store.

**Symptom.** After a second shard was appended beside a large file, a node offered 904 MiB of a 671 MiB file system, and
admitted volumes got `ENOSPC`. After a restart on a full file system, two shards kept 93 of 902 MiB for good.

**Cause.** The node divided the space equally when it opened a store, and passed the result as if it were a configured
`size`. A file above its share kept its size, but the others did not get less. And a configured size never rises.

**Fix.** A device knows its siblings' paths. Twice a second, its growth thread computes the level to which all files
without a `size` can grow together, from their actual sizes and the free space. A lone file is the same case.

**Cost.** One `stat` for each sibling twice a second. A new shard no longer gets 64 MiB that do not exist, so its format
may fail with an error that names the limit.

**Tests.** `test_appended_shard_gets_only_what_a_large_sibling_leaves` and
`test_capacity_returns_after_a_start_on_a_full_file_system`.
