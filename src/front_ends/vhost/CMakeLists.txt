keel_add_library(vhost keel_base keel_exports keel_logging keel_reactor absl::inlined_vector)
