add_executable(keel_request_path main.cc)
target_link_libraries(keel_request_path PRIVATE keel_client keel_shard keel_vhost CLI11::CLI11
                                                nlohmann_json::nlohmann_json)
