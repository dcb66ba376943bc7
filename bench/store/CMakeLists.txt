add_library(keel_aged_store STATIC aged_store.cc)
target_link_libraries(keel_aged_store PUBLIC keel_store)
add_executable(keel_store_bench metadata_device.cc store_bench.cc store_runner.cc)
target_link_libraries(keel_store_bench PRIVATE keel_aged_store keel_media CLI11::CLI11)
