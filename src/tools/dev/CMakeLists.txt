keel_add_library(dev keel_agent keel_config keel_api keel_reactor keel_setup
                 nlohmann_json::nlohmann_json)
