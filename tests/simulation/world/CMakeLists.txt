keel_add_library(simulation_world keel_io)
target_include_directories(keel_simulation_world PUBLIC ${PROJECT_SOURCE_DIR}/tests)
