keel_add_library(http keel_logging keel_reactor keel_security absl::strings)
