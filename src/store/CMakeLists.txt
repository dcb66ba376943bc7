keel_add_library(store keel_io absl::btree absl::inlined_vector)
