keel_add_library(setup keel_config keel_api keel_security nlohmann_json::nlohmann_json)
