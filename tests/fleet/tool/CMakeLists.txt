add_executable(keel_fleet control_load.cc main.cc simulation.cc)
target_link_libraries(keel_fleet PRIVATE keel_config keel_fleet_model CLI11::CLI11)
