keel_add_library(dev keel_agent keel_config keel_control keel_reactor nlohmann_json::nlohmann_json OpenSSL::Crypto)
