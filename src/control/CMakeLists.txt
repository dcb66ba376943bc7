keel_add_library(control keel_wire nlohmann_json::nlohmann_json PkgConfig::httplib absl::strings)
