keel_add_library(bench keel_bench_report keel_agent keel_api keel_dev keel_reactor keel_library
                 CLI11::CLI11 ${CMAKE_DL_LIBS})
target_include_directories(keel_bench PRIVATE ${nbd_INCLUDE_DIRS})
