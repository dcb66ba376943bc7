keel_add_library(api keel_logging keel_config keel_http keel_security keel_wire nlohmann_json::nlohmann_json absl::strings
                 absl::random_random absl::synchronization)
