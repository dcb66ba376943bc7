keel_add_library(rpc_test_support keel_rpc keel_simulation_world fmt::fmt)
