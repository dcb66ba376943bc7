keel_add_library(shard keel_replication keel_store absl::btree)
