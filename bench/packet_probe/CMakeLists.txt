add_executable(keel_packet_probe packet_probe.cc)
target_link_libraries(keel_packet_probe PRIVATE keel_node CLI11::CLI11 nlohmann_json::nlohmann_json)
