keel_add_library(test_main GTest::gmock spdlog::spdlog)
