keel_add_library(fuzz_support keel_client keel_media keel_shard keel_simulation_world)
target_sources(keel_fuzz_support PRIVATE ../../unit/data_plane/test_cluster.cc)
set_target_properties(keel_fuzz_support PROPERTIES EXCLUDE_FROM_ALL ON)
