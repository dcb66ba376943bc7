keel_add_library(simulation_cluster keel_simulation_history keel_client keel_shard
                 keel_controller_logic)
