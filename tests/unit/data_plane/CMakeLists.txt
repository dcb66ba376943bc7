keel_add_single_threaded_test(data_plane keel_client keel_controller_logic keel_media keel_nbd
                              keel_shard keel_simulation_world)
