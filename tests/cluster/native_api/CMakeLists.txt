# test_native_api.py runs this program against a cluster, so CTest does not list it.
add_executable(native_api_test c_api_test.cc cpp_api_test.cc)
target_link_libraries(native_api_test PRIVATE keel_shared GTest::gmock GTest::gtest_main)
add_executable(native_api_exit exit_program.cc)
target_link_libraries(native_api_exit PRIVATE keel_shared)
add_executable(native_api_writer writer_program.cc)
target_link_libraries(native_api_writer PRIVATE keel_shared)
# Whatever builds the tests also builds these programs.
add_dependencies(native_api_test native_api_exit native_api_writer)
set_target_properties(native_api_test native_api_exit native_api_writer
                      PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test_bin)
