add_executable(keel-csi main.cc)
target_link_libraries(keel-csi PRIVATE keel_csi CLI11::CLI11)
