keel_add_library(node keel_client keel_config keel_api keel_media keel_shard keel_store keel_wire
                 keel_metrics keel_xdp)
