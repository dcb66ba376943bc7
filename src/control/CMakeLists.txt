keel_add_library(control keel_wire nlohmann_json::nlohmann_json PkgConfig::httplib absl::strings
                 absl::random_random absl::synchronization)
