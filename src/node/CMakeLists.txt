keel_add_library(node keel_replication keel_store absl::btree)
