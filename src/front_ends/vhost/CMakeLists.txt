keel_add_library(vhost keel_base keel_logging keel_nbd keel_reactor absl::inlined_vector)
