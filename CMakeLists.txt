cmake_minimum_required(VERSION 3.25)
project(keel VERSION 0.1.0 LANGUAGES C CXX)

include(cmake/build_options.cmake)
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

keel_add_subdirectories(src)
add_subdirectory(examples)
if(BUILD_TESTING)
  keel_add_subdirectories(tests)
endif()
