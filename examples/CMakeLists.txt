add_executable(write_and_read write_and_read.c)
add_executable(count_zero_blocks count_zero_blocks.cc)
foreach(example write_and_read count_zero_blocks)
  target_link_libraries(${example} PRIVATE keel_shared)
  set_target_properties(${example} PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                              ${PROJECT_BINARY_DIR}/examples)
endforeach()
