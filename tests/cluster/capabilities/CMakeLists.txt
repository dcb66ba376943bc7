# test_data_protection.py runs this program against a cluster, so CTest does not list it.
add_executable(capabilities_test capabilities_test.cc)
target_include_directories(capabilities_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(capabilities_test PRIVATE keel_api keel_reactor keel_transport GTest::gtest_main)
set_target_properties(capabilities_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                   ${PROJECT_BINARY_DIR}/test_bin)
