cmake_minimum_required(VERSION 3.25)
project(keel VERSION 0.1.0 LANGUAGES C CXX)

include(cmake/build_options.cmake)
include(cmake/dependencies.cmake)
include(cmake/module_order.cmake)
include(cmake/targets.cmake)

keel_add_subdirectories(src)
add_subdirectory(examples)
keel_add_subdirectories(bench)
include(cmake/install.cmake)
if(BUILD_TESTING)
  if(KEEL_FUZZ)
    # Coverage of the simulated world would slow the fuzzers down and reward irrelevant inputs.
    add_compile_options(-fno-sanitize=fuzzer-no-link)
  endif()
  keel_add_subdirectories(tests)
endif()
