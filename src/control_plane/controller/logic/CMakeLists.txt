keel_add_library(controller_logic keel_config keel_api absl::btree absl::node_hash_map)
