keel_add_library(node_daemon keel_client keel_config keel_control keel_media keel_node keel_store keel_wire
                 keel_metrics)
