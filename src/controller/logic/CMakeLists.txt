keel_add_library(controller_logic keel_config keel_control absl::btree absl::node_hash_map)
