keel_add_library(cli keel_agent keel_bench keel_controller keel_dev keel_mapping keel_node
                 CLI11::CLI11 PkgConfig::systemd)
