add_executable(keel main.cc)
target_link_libraries(keel PRIVATE keel_cli)
