keel_add_library(media keel_config keel_qos keel_reactor nlohmann_json::nlohmann_json
                 PkgConfig::uring keel_logging)
