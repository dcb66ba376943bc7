keel_add_library(logging keel_base nlohmann_json::nlohmann_json spdlog::spdlog)
