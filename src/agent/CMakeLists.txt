keel_add_library(agent keel_base nlohmann_json::nlohmann_json)
