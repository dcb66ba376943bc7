add_executable(keel_probe probe.cc)
target_link_libraries(keel_probe PRIVATE keel_client keel_reactor CLI11::CLI11
                                         nlohmann_json::nlohmann_json)
