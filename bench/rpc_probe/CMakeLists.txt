add_executable(keel_rpc_probe main.cc)
target_link_libraries(keel_rpc_probe PRIVATE keel_reactor keel_rpc CLI11::CLI11 fmt::fmt)
