# This directory also builds by itself, against an installed Keel:
#   cmake -S examples -B build-examples && cmake --build build-examples
cmake_minimum_required(VERSION 3.25)
project(keel_examples LANGUAGES C CXX)

if(PROJECT_IS_TOP_LEVEL)
  find_package(keel 0.1 REQUIRED)
endif()

set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
add_executable(write_and_read write_and_read.c)
target_link_libraries(write_and_read PRIVATE keel::keel)
add_executable(count_zero_blocks count_zero_blocks.cc)
target_link_libraries(count_zero_blocks PRIVATE keel::keel)
