add_executable(keel_guest_load main.cc)
target_link_libraries(keel_guest_load PRIVATE keel_vhost keel_bench_load CLI11::CLI11 fmt::fmt)
