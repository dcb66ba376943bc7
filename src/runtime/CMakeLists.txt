keel_add_library(runtime keel_client keel_config keel_control keel_reactor spdlog::spdlog)
