add_executable(keel_fleet_probe fleet_probe.cc)
target_link_libraries(keel_fleet_probe PRIVATE CLI11::CLI11 nlohmann_json::nlohmann_json)
