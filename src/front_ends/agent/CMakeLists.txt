keel_add_library(agent keel_agent_tls keel_client keel_config keel_api keel_nbd keel_reactor keel_leases
                 absl::random_random nlohmann_json::nlohmann_json
                 keel_http keel_metrics keel_node keel_nvme keel_vhost PkgConfig::systemd)
